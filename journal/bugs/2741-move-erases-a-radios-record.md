Status: fixed

# 2741: A salvage's move erased a radio's record

## Found by
A model that tested the fix of [2590](2590-salvage-never-ends.md) on real processes. That fix caused it.

## How it showed
A radio had 300 or more notices of 300 bytes and its whole reserve. Its disk filled, and its store was damaged. In 4 of 4 runs its record was empty afterwards, and so was the damaged store. `b305e18f` kept the record in `damaged-1`.

## Cause
A radio's pages are 1 KiB, and a block of 4 KiB comes free only once all four of its pages are spent. The move freed too little, ran out of room, and then emptied the damaged store to make room for maydays.

## Fix
A move erases only the pages whose rows it has saved, and [the node reads the rest where it lies](../salvage-in-place.md).

## What failed
The first fix began no move on a radio whose smaller copy left half of the reserve. The record then stayed in a store that nothing read, and so did the radio's unsent messages: [3009](3009-salvage-drops-unsent-messages.md).
A post whose reserve was more than half spent still dropped the end of its record.

## Test
In `failing_disks`, `little_room::a_radio_keeps_its_record_and_its_unsent_message_and_answer_and_takes_maydays_with_any_amount_of_room` and
`a_post_keeps_its_record_and_takes_evacuations_if_the_reserve_was_nearly_spent`. Both fail without the fix.
