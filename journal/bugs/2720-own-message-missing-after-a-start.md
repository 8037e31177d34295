Status: fixed

# 2720: A radio did not list its own message just after a start

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2622138.

## How it showed
A radio saved a message, and later started on a copy of its disk from that very moment. For a second its list of messages lacked that one. Nothing was lost.

## Cause
A node's own message is saved by one fsync, and enters the log that clients read with the next. A start mended a stop between the two, but only at its first tick, and it answers reads before that.

## Fix
The start itself puts such messages in the log, in the order of their saving.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`messages::a_message_is_listed_from_the_first_moment_of_a_start_that_follows_its_fsync` failed without the fix.
