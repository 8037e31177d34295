Status: open

# 242: A salvage can lose a value that only lost history had, or the reports that followed it

## Found by
The model that fixed 240, by reading and then in virtual time.

## How it shows
A radio reports a position once, and then only readings. Its track's row is damaged, and the position's chunk is trimmed or damaged too. The radio then has no position until it next reports one.
In the test `ic` keeps its copy. By reading, a neighbour that is sent the whole snapshot loses the value too, and a reading goes the same way as a position.

By reading, a node with such a gap also leaves the track to its neighbours in these cases, and so loses any last reports that only it had:
- A position is known from before the gap, and none follows it.
- It is a relay, and that start of the device has no critical event.

## Cause
A snapshot replaces another whole. The disk of a station that never had a position looks the same as that of a radio whose only position is lost, so the salvage must risk either the old value or the last reports.

## What was tried
Keeping no snapshot after a gap lost the last reports of every trimmed radio (240). A fix needs the node to fill the missing values from a neighbour's copy after the salvage, which is a change to the merging of tracks.

## Test
`open_a_value_that_only_lost_history_had_outlives_a_salvage`, in `crates/sim/tests/salvage.rs`.
