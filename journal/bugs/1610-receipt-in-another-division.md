Status: fixed

# 1610: A message's receipt is wrong once its sender is in another division

## Found by
A model testing from outside, on real processes.

## How it showed
A device warned its crew, and moved to another division. Its new units said that no one was pending, though a dead newcomer to the old crew never had the message. In other runs they named for good a device that had left.

## Cause
`pending` is the unit's members less the receipts. A node follows only its own division's roster.

## Fix
Outside the division of `to`, the receipt is `stale` and names no one. `ic` and the old units still give it whole. Sending the old crew's roster after the sender was weighed, and not built: it costs air for a rare read.

## Test
`messages::a_sender_in_another_division_gives_no_false_receipt`. Its first form also read the sender's new units, and a node gave 404 for the message. That was not traced. `roll_calls::lasting::a_message_follows_its_sender_to_the_units_of_another_division` restores the read, and passed on all of its eight seeds with no further change.
