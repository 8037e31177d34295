Status: fixed

# 332: An old caller freezes the radio's position

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A handset called, cancelled and left. Later another passed on an alert of the first, and was refused the radio's position while that mayday was open. It came with the fix of 317.

## Cause
The caller's right went by the uid of its alert, which ATAK uses for every call, so any open mayday with that uid revived it.

## Fix
Each emergency and call says whether it was only passed on, and only the others give a right.

## What failed
Dropping the claim when an alert is passed on was ruled out on paper. It would take the position from a caller whose own mayday is still open.

## Cost
None was found.

## Test
`test_an_alert_that_is_passed_on_gives_the_position_to_no_earlier_caller` in `interop/test_tak_places.py`.
