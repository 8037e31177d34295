Status: fixed

# 260: Of two unsaved reassignments that have expired, the older can win

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, with a sound disk, was right.

## How it showed
A radio's disk refused writes. Its team's reassignment came first, and then an older one of `ic`'s that a ridge had held up. Both were shown, and both expired.
With room again, the radio joined the older order's crew, and the later order stayed `pending`.

When one issuer gave both, the crew was right, but the earlier order stayed `pending`.

## Cause
The fix of [225](225-stalled-radio-hides-evacuation.md) showed an entry unsaved, and put its move off until the disk had room. The entries that had ended by then were weighed one at a time, and never against each other.

## Fix
That of [261](261-unsaved-mover-misses-evacuation.md). A reassignment is weighed as it is shown, so nothing is left to weigh afterwards, and that code is gone.
What became of each order is kept in memory until a batch saves it, so the one that lost is `left` even if it has expired by then.

## What failed
Nothing else was tried.

## Cost
One or two small entries in memory for each unsaved reassignment, by count.

## Test
`slow_disks::orders::the_later_of_two_reassignments_wins_though_both_expire_unsaved` failed without the fix, as did one run on real processes, which was right after it.
