Status: open

# 260: Of two unsaved reassignments that have expired, the older can win

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, with a sound disk, was right.

## How it showed
A radio's disk refused writes. Its team's reassignment came first, and then an older one of `ic`'s that a ridge had held up. Both were shown, and both expired.
With room again, the radio joined the older order's crew, and the later order stayed `pending`.

When one issuer gave both, the crew was right, but the earlier order stayed `pending`.

## Cause
The fix of [225](225-stalled-radio-hides-evacuation.md) made this bug. Before it, the radio showed neither order.

By reading, `draft_inbox` (`writer/inbox.rs`) weighs the unsaved entries that have ended one at a time, from the last that entered, and stops at the first that moves the device.
Each is compared only with the reassignments that still stand, so two that have ended are never compared.

## What was tried
No fix has been tried, and nothing suggests that one is impossible.

## Test
`slow_disks::open_the_later_of_two_reassignments_wins_though_both_expire_unsaved` is expected to fail. It failed so on each of 30 seeds, and passed on each of 10 with a sound disk.
The case with one issuer has no test.
