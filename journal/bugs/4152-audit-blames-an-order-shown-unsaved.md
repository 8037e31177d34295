Status: open

# 4152: The audit blames a radio that loses an order which it showed while its disk was full

## Found by
The audit's full plan with seed 6121, on `bb5fd7d8`, in [the final check](../final-check.md). The machine was overloaded, and the audit stalled three times.

## How it showed
`inbox_is_durable` failed once, in story 7. A radio's disk took no write for 11 s. It showed four orders and three cancellations meanwhile, and was killed as room returned. After the restart its inbox lacked them all.
Within 14 s it had the four orders again, as repeats, and two of the cancellations. `never_false`, `cancel_wins` and every other check held.

## Cause
The audit's rule is older than the node's. `audit/model/inboxes.py` lets a full disk show only a cancellation that it can't save. The node also shows orders, so that a failing disk hides no evacuation, and a roll call names such a radio under `shown_unsaved` ([225](225-stalled-radio-hides-evacuation.md)).

## What would mend it
Let the audit accept the loss of such an entry, and require in its place that no roll call counted the radio as `applied` before its disk had room.
That replaces `test_a_full_disk_shows_an_entry_that_it_then_loses`, so it needs a second reader. The short plan does not have story 7.

## Test
`test_open_an_order_that_was_shown_unsaved_and_never_confirmed_may_be_lost`, in `audit/tests/test_cancellations.py`.
