Status: fixed

# 2056: A salvage hid or doubled messages

## Found by
A model testing from outside, with the outside cases `stores/salvage_hides_messages` and `stores/salvage_doubles_messages`.

## How it showed
After one page was zeroed, a node listed 1 to 8 of 40 messages, or 47.

## Cause
A message has three rows, and `mend_salvaged` only dropped those that it could not read. A message that had lost its row in the log was never logged again, and one that was fetched again got a second.

## Fix
The log and the list of open messages are made again from the messages. The log's hash differs from the first loss on, so a reader's cursor is rewound just when it has to be.

We looked for other indexes. That of retry tokens was not rebuilt either, so a retried mayday was listed twice after a salvage. It is now made again from the events.

## Cost
A closed message whose own row is lost does not come back, as no neighbour offers closed ones. The salvage's log says that rows may be lost.

## Test
In `crates/sim/tests/salvage/`, `each_message_is_listed_once_and_a_reader_misses_none_and_is_told_of_repeats` and `a_mayday_that_is_retried_is_listed_once_though_the_row_of_its_token_was_lost` failed without the fix. Both cases are right.
