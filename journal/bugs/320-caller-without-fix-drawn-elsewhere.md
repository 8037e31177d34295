Status: fixed

# 320: A caller with no fix is drawn at another handset

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
One of two handsets on a radio called with no fix. The mayday was drawn at the other, even after the caller's fix returned.
`5f514d1` is wrong too, so the fix of 303 is incomplete.

## Cause
One field said both who had called and that the alert's point was good, so an alert with no fix had no caller.

## Fix
One rule now covers 315, 317 and 320: the position is the caller's while a call is open, and otherwise it changes hands only with a new fix.
A handset's own alert claims the position with or without a fix. Until its fix returns, the mayday is drawn at the radio's last position, with that position's true age. That is what is left of
[303](303-mayday-jumps-to-other-handset.md).

## What failed
Letting the other handset go on until the caller's fix returns would draw the mayday there as fresh.

## Cost
No handset's position is carried while the caller has no fix. The others are told.

## Test
`test_a_caller_with_no_fix_has_the_position_once_its_fix_returns` in `interop/test_tak_places.py`.
