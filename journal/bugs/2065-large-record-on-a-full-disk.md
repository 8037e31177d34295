Status: partly fixed

# 2065: A salvage on a full disk left out a record that did not fit

## Found by
Reading, while fixing [2055](2055-salvage-erases-the-record.md).

## How it showed
The node ran on without its earlier record. Only the damaged store had that, and it was deleted if half the reserve could not be had otherwise.

## Cause
A salvage is a copy, and its only room was the reserve.

## Fix
The vital rows are copied first, as before, and the damaged store becomes `data/draining`. Before the node next opens its store, the record is moved over, and each page of the damaged file becomes a hole once its rows are saved (`store/src/salvage/record.rs`).
Old versions of pages go first, then the pages of other rows, and then those of the record. So a move that is cut short goes on with whatever pages are left. If the disk fills all the same, the rest is deleted to make room for maydays, and the log says so.

## What is left
If even the vital rows don't fit, the salvage falls to its last resort, and the record is not moved. A tester lost about 965 of 1,102 lines of orders that way. The gap and the log say so, and the damaged store keeps them.
To move it then would destroy the only copy of the rows that were left out, so those should be moved too. This has no test.

## What failed
We first planned to make holes during the salvage's own copy. But that copy is tried up to four times with fewer rows, and must leave the damaged store whole until the node has been seen to start. Our first build kept half the reserve during the move, and moved whole pages. A page of long rows did not fit in the other half.

A file system without holes, such as FAT, has no way to give room back from the middle of a file. There the record stays in the damaged store, and the log says so.

## Cost
The damaged store is of no use afterwards, so its telemetry can't be read from it either. The node starts only when the move has ended, or after 30 s without its store.

## Test
`a_record_that_is_larger_than_the_reserve_outlasts_a_salvage_on_a_full_disk` in `failing_disks` was an expected failure. `a_move_of_the_record_that_is_cut_short_goes_on` in `crates/store/tests/record_move.rs` covers a move that is run again.
