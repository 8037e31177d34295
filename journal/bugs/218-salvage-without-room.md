Status: fixed

# On a disk that was mostly full, one bad bit of telemetry threw away orders and revocations

## Found by
A model testing from outside, on real processes.

## How it showed
Telemetry filled three quarters of `ic`'s disk. After a salvage its confirmed evacuation was gone and a revoked radio was back, though 10 MiB was free.

## Cause
A salvage with no room for a whole copy went straight to critical events alone.

## Fix
It first tries all that a full disk would spend its reserve on, which leaves out telemetry.

## What failed
Deleting the damaged store to make room. A crash would then leave neither.

## Cost
One more try at a copy.

## Test
`a_salvage_with_no_room_for_telemetry_keeps_the_orders` in `crates/cli/tests/failing_disks.rs`.
