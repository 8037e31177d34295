Status: fixed

# 344: A mayday that was raised on the radio itself moves to another handset's position

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
One handset gave the radio's position, and the holder raised a mayday on the radio's page. A second handset then called 911, or reported after the first had died. Command drew the holder's mayday at the second.
`5f514d1` is right about the 911, so that part came with the fix of 303.

## Cause
The gateway kept the position with a caller only for the maydays that it had raised itself.

## Fix
While any other mayday of the radio is open, the position stays with the handset that gave it. Another handset's alert is then a second caller's. The rule does not hold if that handset is not connected and the position was over a minute old at the call.

## What failed
Keeping the position for any last giver was rejected, as yesterday's handset would shut out the only live one.

## Cost
If the holder's handset dies during the mayday, no other takes over. The gateway learns of such a mayday within about a fifth of a second, and a handset can take over before that.

## Test
`test_no_other_handset_moves_a_mayday_that_was_raised_on_the_radio_itself` in `interop/test_tak_callers.py` failed before the fix.
