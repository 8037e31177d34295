Status: fixed

# 3581: After a lost disk, a fix inside the area does not end "safe"

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. Evacuate an area. A radio answers `safe` from outside it, and `ic` has that answer.
2. Cut the radio off. Restart it on an empty disk, or on a copy from before the answer.
3. Give it measured fixes inside the area, 28 km from where it answered. Stop the fixes, and heal the cut.

After 75 s both posts and the issuer still counted it as safe, while `positions` on `ic` had it inside the area. `orders ID --wait safe` exited with 0.
It showed in 2 of 2 tries on an empty disk, and 1 of 1 on an old one. On its own disk the radio withdrew the answer.

The next fix inside the area withdraws it, so this needs a receiver that has stopped, or a radio that dies soon after.

## Cause
A fix was judged only as it came, against the answers that the radio held then.

## Fix
A radio judges a `safe` from another start against all the measured fixes of this one. Every node above it also judges the answer against the last position that another start gave, so a radio that dies first is not safe either. [The journal](../false-safe.md) has the options and the limits.

## Test
`roll_calls safety::lost_disks`. Three of the four failed before the fix, and the other guards against withdrawing too much.
