Status: partly fixed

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

A salvage without room dropped every track, with the same result, which a second tester found. A device now keeps its tracks and starts in that too, though not in the last resort.

A salvage drops that record, so after a second one only the starts since the first are placed so. The others have their rank from a neighbour, if they ever reached one.

## What is left
The last resort keeps no tracks or starts. So the order of starts that no neighbour has heard of is lost, and an older position can win. That is from reading. No fix has been tried for it, and it has no test.

## Cost
None.

## Test
`a_start_whose_track_is_lost_keeps_its_place_among_the_others`, in `crates/sim/tests/salvage.rs`, and `a_device_s_salvage_without_room_keeps_the_order_of_its_starts` in the store's.
