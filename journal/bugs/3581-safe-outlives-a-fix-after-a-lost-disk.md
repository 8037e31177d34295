Status: open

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
Not traced. It looks as if a fix is judged only as it is saved, and not again when the radio gets its answer back.

## Fix
None yet. When an answer comes back, judge it against the fixes that this start has saved.

## Test
None.
