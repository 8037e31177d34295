Status: fixed

# After 65,536 placements, a confirmed move did nothing

## Found by
A model testing from outside, on real processes. K22 is the journal's own.

## How it showed
A client put a device in its own crew 66,000 times. A move and a reassignment were then both confirmed, and neither took effect.

## Cause
A crew's version had 32 bits: 22 for the device's own moves, which take up to 64 counts each and 4,096 more before catching up, and 10 for reassignments. The first part saturated in silence.
By reading, the second overflowed into it at the 1,024th reassignment, which then passed for a move of the holder's.

## Fix
It has 64 bits, 20 of them for reassignments. Disks and signatures keep the old number wherever the version fits it, so released rows, signatures and tags are unchanged, and a pinned device is freed.

## What failed
Ignoring a placement in the same crew. It is the holder's answer to `maybe_crew`, and must beat a reassignment that is on its way. Nor would it help a device that goes to and fro.

## Cost
By count, one or two bytes more on the air for each version that follows a move of the device's own.

## Test
`last_word_orders::a_device_still_moves_after_a_season_of_placements` and `a_thousand_reassignments_do_not_pass_for_a_move_of_its_own`, and the law `a_crews_version_is_stored_without_loss`.
