Status: fixed

# 944: The checker expected a move on a copy of a disk that had no room for it

## Found by
Swarm seed 6100036, at `aaa3e12a`.

## How it showed
A radio's disk was full from 22 s to 42 s. It obeyed a reassignment at 33 s, from memory. At 49.5 s it started on a copy of its disk from 41.5 s.
It gave its old crew for 2.6 s, while it said that it was catching up. The checker reported a crew "where nothing had put it".

## Cause
The fault was the checker's, as no write after 22 s can be on that copy. It dated the move itself by when the disk had room. But a status that shows the move also settles the crew,
and that counted as on every copy from after the read.

## Fix
`lost_unsaved_at` also counts a copy from before the disk had room. A copy from 3 s after that must still hold the move.

## Test
In the checker's `histories`, `a_copy_of_a_disk_lacks_an_earlier_move_only_if_that_disk_had_no_room_for_it` has both cases. The first failed before the fix.
The seed is in `scenarios/once-failed/`.
