Status: fixed

# 272: A salvage on a full disk gave the reserve to old telemetry, and the radio then refused maydays

## Found by
A model testing from outside, on real processes.

## How it showed
A radio with a store of 294 to 393 kB had a full disk and one bad sector. It salvaged everything, had no reserve left, and answered every mayday with 507.

## Cause
The salvage gave up the whole reserve, and kept the telemetry if it merely fitted in the new store's log. There was then no room to fold that log.

## Fix
A copy with telemetry is made while half of the reserve is held, and counts only once its log has been folded. Otherwise the salvage goes on without the telemetry.

The vital rows alone can use up the reserve too, as a model testing from outside found. If there is no room for half of it once the new store is in place, the damaged store is deleted.

## What failed
Asking for the whole reserve was ruled out on paper. The damaged store keeps its room, so on a full disk even a few reports would be dropped.

## Cost
On a full disk, a salvage leaves out the telemetry of smaller stores than before. If the damaged store is deleted, nothing more can be recovered from it by hand.

## Test
`a_salvage_on_a_full_disk_leaves_room_for_maydays` and `a_salvage_of_vital_rows_alone_leaves_room_for_maydays_too`, in `crates/cli/tests/failing_disks.rs`.
