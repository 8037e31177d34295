Status: open

# 3325: After `post revoke`, a radio that has a thief's address for each crew stays cut off

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
1. Start `2x1x1x1` with a deputy, and enrol one more radio.
2. On `ic`, replace the relay of `d2-s1-c1` with one at another address, and wait until its radio has linked to that.
3. Give `d1-s1-c1` an address at which nothing listens, and wait 8 s.
4. Stop `ic` and the thief's relay. Start a spare `ic`, and 15 s later revoke the old one with `--after none`.
5. Evacuate everyone.

The radio had no link and no order 75 s later in five runs of six, and `431e3c65` failed two of two. Without step 3 it had the order within 6 s, in two runs of two, through the other crew.
In the history that found it, two radios were still cut off after nine minutes, and their maydays reached no one. The roll call named them as `pending`.

## Cause
It is not traced. The radio still lists the thief's relay and both addresses. [3011](3011-radio-stays-at-a-thiefs-address.md) is the like with one false address.

## Fix
None was tried.

## Test
There is none yet. `after_a_thiefs_replacement` in `crates/cli/tests/season/new_addresses.rs` has most of the steps, but does not replace the post.
