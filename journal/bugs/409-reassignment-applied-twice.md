Status: fixed

# Swarm seed 25068 once seemed to apply a reassignment twice

## Found by
The swarm. It is the journal's own K9.

## How it showed
Once, in the simulator, and that run was not kept. Building the commits before `5b1de7a` brought it back: the seed fails at `8951888` and `b505f0e`, and passes at `7ef88d5`.

## Cause
It was the checker's mistake. The device applied the order at 94.6 s, and started on an empty disk at 101.018473 s. It was later given a copy of its disk from that very microsecond.
The simulator had copied the first disk, and the checker took it for the empty one. So it read the restored entry as a second `applied`.

It was the same entry. It was there in the microsecond of the start, before any link was up, and its cursor was that of the first disk.

## Fix
`c15dc5d`, which lets such a copy be of either disk. At `7ef88d5` that device has the same starts, disks and first inbox entry as at `b505f0e`, and the checker passes it. The note on the seed was written after that commit, from an older run.

## What failed
Rerunning the seed at `5b1de7a` and later, with hundreds of its neighbours. All of those had the mended checker.

## Cost
None.

## Test
The checker's `a_copy_made_at_the_moment_of_a_restore_may_hold_what_that_restore_took_away`.
