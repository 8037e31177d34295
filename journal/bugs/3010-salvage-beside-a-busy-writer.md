Status: fixed

# 3010: A salvage erased orders when another program took the room that it had freed

## Found by
A model that tested real processes at `431e3c65`.

## How it showed
A cut-off `ic` with 400 notices gave an evacuation. Its disk filled, and its store was damaged. Another program wrote to that disk during the salvage's move. The evacuation was then gone from both stores, and reached no one.

## Cause
The move assumed that the room which it freed stayed its own. When it ran out, it emptied the damaged store, even of the vital rows that it had yet to copy.

## Fix
The move stops at half of the reserve, and erases only what it has saved. [The node reads the rest where it lies](../salvage-in-place.md).

## Test
`little_room::a_post_keeps_its_orders_and_its_record_beside_a_program_that_takes_the_freed_room` in `failing_disks` fails without the fix.
`every_point.rs` there has the other program write at each of a salvage's syncs in turn.
