Status: open

# 226: A replacement stays pending on a reassignment of 0.2.0

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The old radio had obeyed the order and then moved home. After the upgrade its replacement was present, and still pending after 70 s, in 3 runs of 3.
`5f514d1` is right, so it came with the fix of 204.

## Cause
The rule in `old_reassignments.rs` probably goes by the old radio's receipt, which the new radio lacks. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
