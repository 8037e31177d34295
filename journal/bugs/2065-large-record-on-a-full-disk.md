Status: fixed

# 2065: A salvage on a full disk left out a record that did not fit

## Found by
Reading, while fixing [2055](2055-salvage-erases-the-record.md).

## How it showed
The node ran on without its earlier record. Only the damaged store had that, and it was deleted if half the reserve could not be had otherwise.
If even the vital rows did not fit, only critical events and clearings were kept. A tester lost about 965 of 1,102 lines of orders that way, and in our own runs `ic` listed none of 1,500 orders.

## Cause
A salvage is a copy, and its only room was the reserve.

## Fix
The vital rows are copied first if they fit, and otherwise the last resort. The damaged store then becomes `data/draining`. Before the node next opens its store, the vital rows that it lacks are moved over, and then the record.
Each page of the damaged file becomes a hole once its rows are saved (`store/src/salvage/moving.rs`). Old versions of pages go first, then the pages with nothing to move, and then the rest. So a move that is cut short goes on with whatever pages are left.
The new store is converted and mended only after the move, and is not served before. If the disk fills all the same, the rest is deleted to make room for maydays, and the log says so.

## What failed
We first planned to make holes during the salvage's own copy. But that copy is tried up to four times with fewer rows, and must leave the damaged store whole until the node has been seen to start. Our first build kept half the reserve during the move, and moved whole pages. A page of long rows did not fit in the other half. The second moved only the record, and caused [2590](2590-salvage-never-ends.md).

A file system without holes, such as FAT, has no way to give room back from the middle of a file. There the rows that don't fit stay in the damaged store, and the log says so.

## Cost
The damaged store is of no use afterwards, so its telemetry can't be read from it either. The node starts only when the move has ended, or after 30 s without its store.

## Test
`a_record_that_is_larger_than_the_reserve_outlasts_a_salvage_on_a_full_disk` in `failing_disks` was an expected failure. `a_move_of_the_record_that_is_cut_short_goes_on` in `crates/store/tests/record_move.rs` covers a move that is run again.
`a_post_keeps_its_orders_and_its_record_and_takes_evacuations_with_any_amount_of_room` in `failing_disks/little_room.rs` covers orders that don't fit, and fails without the fix.
