Status: fixed

# 2740: Critical events that outweigh the reserve block a salvage on a full disk

## Found by
A model that tested the fix of [2590](2590-salvage-never-ends.md) on real processes. The build before that fix does the same.

## How it showed
`ic` had more bytes of critical events than its reserve of 640 KiB. Its disk filled, and its store was damaged. In 3 of 3 runs it stayed `store_unread`, listed nothing and refused every evacuation until room was made. Nothing was lost.
On a large disk a unit's reserve is 4 MiB, which is some 10,000 such events.

## Cause
A move begins only after a copy of the last resort has fitted, and that has every critical event (`daemon/src/boot.rs`, `salvage`). The copy that failed also stays in `data/salvage`, where it holds the reserve's room.

## Fix
Nothing has to be copied before the node starts. [It reads the damaged store where it lies](../salvage-in-place.md). A copy that an earlier release left in `data/salvage` is deleted.

## Test
`little_room::a_node_takes_maydays_after_a_salvage_though_its_critical_events_outweigh_the_reserve` in `failing_disks` was an expected failure.
