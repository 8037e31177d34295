Status: open

# K34: A captured device can fill its ancestors' disks

## Found by
It is the journal's own.

## How it showed
A captured device sent three rounds of 1,024 critical events. The first took 27,540 B on `ic`, and the third 28,672 B.

## Cause
Promise 2 says that no critical event is dropped, and a node can't tell a captured device from a busy one.

## Fix
None yet, but for revoking the device. A unit whose disk is short of room could stop taking events from the device that has most there, and leave them
with their sender.

## What failed
A limit that drops events was rejected, as it would lose an honest device's. Nothing was built.

## Cost
None, as nothing has changed.

## Test
`open_bounds::open_a_captured_device_s_critical_events_stop_filling_the_disks_above_it` is expected to fail. It wants growth to slow within 3,072
events, so a fix that goes by the disk's room will need a small disk in it.
