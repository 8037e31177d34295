Status: open

# 2342: Memory that is resumed twice repeats nonces and ids

## Found by
A model that read the journal. It is the rest of [K38](K38-resumed-memory-repeats-nonces.md).

## How it showed
It has not been run on a virtual machine.

## Cause
Frames, events and orders are numbered from memory.

## Fix
None yet.

## What failed
A new start at a jump of the wall clock was weighed. That clock may be corrected only after the first frames have gone, and any node whose clock is set would start again. Only the kernel can tell in time, by the generation id of the virtual machine.

## Cost
None.

## Test
`authentic_relay::open_memory_that_is_resumed_twice_gives_no_two_orders_one_id` is expected to fail. Two runs of one seed stand for the snapshot.
