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
While any other mayday of the radio is open, the position stays with the handset that gave it. Another handset's alert is then a second caller's. The rule does not hold if that handset had left, and had been silent for over a minute at the call. If no handset has the position, a mayday with a point of its own keeps it from all of them.

## What failed
Keeping the position for any last giver was rejected, as yesterday's handset would shut out the only live one.

The first fix went by the age of the node's position. A holder who was placed by hand has an old one, and lost its mayday in a 5 s drop of Wi-Fi. That also caused [361](361-gone-handset-shuts-out-live-one.md).
It also kept nothing where no handset had given the position. A model found all three from outside.

## Cost
If the holder's handset dies during the mayday, no other takes over. The gateway learns of such a mayday within about a fifth of a second, and a handset can take over before that.

If a mayday has a point of its own and no handset had the position, even the holder's own handset is not followed until that mayday is cleared. It is told, and its alerts are drawn at their own points.
A mayday with no point, on a radio whose position no handset has, follows the first handset that gives one.

## Test
`test_no_other_handset_moves_a_mayday_that_was_raised_on_the_radio_itself` in `interop/test_tak_callers.py` failed before the fix.

The last two tests in `interop/test_tak_holders.py` failed before the second fix.
