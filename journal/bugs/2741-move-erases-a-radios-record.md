Status: partly fixed

# 2741: A salvage's move erased a radio's record

## Found by
A model that tested the fix of [2590](2590-salvage-never-ends.md) on real processes. That fix caused it.

## How it showed
A radio had 300 or more notices of 300 bytes and its whole reserve. Its disk filled, and its store was damaged. In 4 of 4 runs its record was empty afterwards, and so was the damaged store. `b305e18f` kept the record in `damaged-1`.

## Cause
A radio's pages are 1 KiB, and a block of 4 KiB comes free only once all four of its pages are spent. The move freed too little, ran out of room, and then emptied the damaged store to make room for maydays.

## Fix
A radio begins no move if its smaller copy leaves half of the reserve beside the damaged store (`Salvage::is_safer_than_a_move`). It keeps that store whole, and the log says that only it has the record. The log's first line about a move now says that rows with no room are lost too.

## Cost
Such a radio does not list its earlier record, even where a move would have fitted. If its vital rows did not fit either, its neighbours must refill its orders.

A radio that can't have half of the reserve beside the damaged store still moves its rows, and loses those that find no room. A post whose reserve was more than half spent still drops the end of its record, as 2590 says. The tester saw `b305e18f` keep those lines.

## Test
`a_radio_erases_none_of_its_record_while_it_has_room_for_maydays` in `crates/cli/tests/failing_disks/little_room.rs` fails without the fix.
