Status: fixed

# 233: A salvage guessed the order of a radio's starts, so an old position won everywhere

## Found by
A model testing from outside, on real processes.

## How it showed
A radio restarted and called a mayday out of range, and that start's track was damaged. `ic` then gave the position of the start before, 33 km off. In another run the damaged track was of a start
from before a lost disk, and everyone went back to its position.

## Cause
A track that was made again from critical events alone had rank 0. One with telemetry was ranked by its place in the history, where a start that a neighbour has refilled comes after newer ones.

## Fix
Ranks only rise, so a lost one is now the least that it must have been (`disk/rebuilding.rs`). The disk records which starts ran on it, and in what order. The last of those ranks above all, any other above
those that ran before it, and a refilled one is left at 0 until a neighbour gives its rank.

A salvage without room dropped every track, with the same result, which a second tester found. A device now keeps its tracks and starts in that too. In the last resort it keeps the record of its starts, which is enough to rank them.

A salvage drops that record, so after a second one only the starts since the first are placed so. The others have their rank from a neighbour, if they ever reached one.

## What failed
Adding that record to the rows of which any copy will do passed the test, and was dropped on reading. A salvage deletes it, so a second could revive an old one.

## Cost
The last resort needs room for one more small row for each start.

## Test
`a_start_whose_track_is_lost_keeps_its_place_among_the_others`, in `crates/sim/tests/salvage/`, and `a_device_s_salvage_without_room_keeps_the_order_of_its_starts` in the store's.
`a_salvage_s_last_resort_keeps_the_order_of_starts_that_no_one_has_heard_of` ended at the first start's position when the record of the starts was left out.
