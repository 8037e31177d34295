Status: fixed

# 801: A radio that never left its crew is named under `maybe_targets`

## Found by
`maybe_targets_have_cause`, in one short run of the audit with seed 1.

## How it showed
At 54 s the holder of `d1-s1-c2-u3` placed it in its home crew, where it had always been. At 70 s `ic` evacuated `d1` for 10 s, and named the radio as pending. It never got the order.
Then `ic` lost its disk, and `d1` went back to an older one. At the end both had the radio under `maybe_targets`, as one that may have joined after the expiry, and left it out of `targets`.
The name is not lost, and the roll call does not pass for complete.

## Cause
An issuer that has lost its list of targets makes it again. For an expired command, `came_before_expiry` in `sync/listed/latecomers.rs` wanted proof that a device's last placement
was before the expiry, and the restarts had lost that time. It took any placement for an arrival, even one in the same crew, or from one crew of the target to another.

## Fix
A radio of the founding roster needs no times if its home crew and every crew on its card are in the target. One that has never been placed is the simplest such case.
The audit is unchanged.

A card forgets a stay after a day. A radio whose only stay outside the target is forgotten is therefore named as a target, which is the lesser mistake.
A radio that was enrolled later, or has a stay outside the target on its card, is still in doubt once the times are lost.

## What failed
The first test only emptied the disks of `ic` and `d1`, and passed without the fix. It fails once the team and the crew restart too, so that no unit has the time of the placement.

## Cost
By count, no more is sent: the name goes on the first list in place of the second.

## Test
`roll_calls::a_radio_that_was_never_outside_an_expired_order_s_target_is_not_in_doubt`, for a placement in the same crew and a move within the target. Both failed before the fix.
