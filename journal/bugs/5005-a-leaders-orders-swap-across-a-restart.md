Status: fixed

# 5005: A leader's orders could swap places across a restart of the radio

## Found by
A model, by reading. A tester then showed it on real processes at `32c7234d`.

## How it showed
The first order waited on a paused relay on the way. The radio restarted, and gave a second by the standby. Inboxes had the second before the first.

## Cause
Only the radio kept its writes in turn, and each start had its own queue.

## Fix
Each response gives the radio a *turn*, and the relay takes a write only at a higher one than the last in its lane. A new start has to ask the time, and so gets a higher turn than any earlier one had. See [the decision](../a-leaders-request.md).

## Cost
One or two bytes in each call and response. An order that is overtaken in this way is not given, and its client was told `outcome_unknown`.

## Test
`an_order_from_before_a_restart_of_the_radio_is_not_given_after_a_later_one` in `orders/leaders/turns.rs`.
