Status: fixed

# 2055: A salvage on a full disk erased the record

## Found by
A model testing from outside, on real processes, with the outside case `stores/salvage_on_a_full_disk_erases_the_record`.

## How it showed
The record was gone, and the log said that telemetry was lost. The manual said to remove the only copy.

## Cause
The salvage took its order of worth from `is_vital`, which says what may use the reserve. New lines of the record can wait for room, but old ones have no other copy.

## Fix
A salvage now tries all but telemetry before it leaves the record out. If it must, its log says that only the damaged store has the record, and the manual says how to read that.

What is left is [2065](2065-large-record-on-a-full-disk.md).

## Cost
One more copy is tried on a full disk.

## Test
`a_salvage_with_no_room_for_telemetry_keeps_the_orders_and_the_record` in `failing_disks`. Its new assertion was not run without the fix; the case fails without it, and is right with it.
