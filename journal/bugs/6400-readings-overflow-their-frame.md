Status: fixed

# 6400: A division panics when an item of readings is a byte too long

## Found by
A model that played the division-sized scenarios in the simulator. It showed in 3 of 6 runs with two or three large divisions.

## How it showed
`Composer::add_readings` panicked with "readings are encoded to fit, or may go in pieces", under ordinary load.

## Cause
The sender kept three bytes for the end of an item. The range coder grows by words of two bytes, and the end is a flag and 8 bits of check. The flag's odds are learned
within the item, so each entry makes an end less expected. From about 47 entries the two symbols take over 16 bits, and may add two words. With exactly three bytes to spare, the item was
then a byte longer than its frame had room for. Only a crowded link puts so many entries in one item, and the swarm's incidents are too small for that.

## Fix
`Coder::can_end_within` says whether an item fits. Each symbol adds one word at most, so four spare bytes are always enough. With three, it ends a copy and measures that.
If an item should not fit all the same, its readings go again as if the frame were lost.

We weighed keeping four bytes always, and measuring always. Either would have changed the items of every full frame, and with them the draws of each pinned scenario. This changes only those that overflowed.

## Test
`telemetry::tests::a_crowd_s_readings_fit_whatever_room_they_are_given` tries every room from 32 to 999 bytes. Without the fix, 74 entries take 318 bytes of 317.
The property tests `an_item_ends_within_any_room_that_it_is_said_to`, which also fails without the fix, and `entropy::tests::a_symbol_adds_one_word_at_most` prove the bound.

[The search for the same mistake](../panics.md) found [one more](6401-caller-panics-on-a-slow-key-up.md).
