Status: fixed

# 341: A unit's gateway gives one issuer's orders in reversed order

## Found by
A model testing from outside. Its script was lost, so the tests were written from its description.

## How it showed
After `ic` lost its disk, a handset at a crew got `Go north` and then the older `Go south`, with no word of doubt. An older order that arrived late also went out last, to every later handset too.
A newcomer's 32 ended orders were the oldest, and not the newest.

## Cause
The node listed commands by id, and the epochs in ids start again on an empty disk. The gateway kept standing orders in the order of their arrival, and reversed the ended ones, which it took to be newest first.

## Fix
The node puts an issuer's streams in the order of their ids, unless neither names the other and their ages say otherwise (`crdt/src/order/sequence.rs`). It names in `unordered` the standing commands whose place it can't prove.
The gateway files a late order in its place, and sends it as a repeat that names the later one. One that is unordered goes out as a repeat that may be out of order.

## What failed
Holding an order until the earlier ones have come was rejected on paper. A unit does not fetch them as a device does, and an evacuation would wait for orders that may be for others.

## Cost
Each list of commands takes one more pass over the node's commands. A handset that is connected can still get the older order last, with the line that says so.

## Test
The three tests in `interop/test_tak_sequence.py` failed before the fix. `an_order_that_was_overtaken_takes_its_place_and_is_marked` covers the book.
