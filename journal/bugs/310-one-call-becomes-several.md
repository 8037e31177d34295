Status: fixed

# 310: One call becomes several

## Found by
A model testing from outside.

## How it showed
A stalled disk made three maydays of one, a relay's echo up to 100, and a restart doubled a CASEVAC. A 911 that stalled in its
first tag left a mayday that no cancel cleared.

## Cause
Maydays had no idempotency key, the gateway did not know its own uids, its record of reports was in memory, and a piece of an
alert had no uid.

## Fix
Every try of a write has one key, which is kept on disk. A gateway's own alerts and chats are refused. The piece of an alert is
filed under the whole one's uid, so one cancel clears both.

## What failed
A key made from the event's content was rejected: the same alert after a clearing would get the first result, and be confirmed
though nothing is open. Clearing the piece once the whole has come was rejected too, as command would see a clearing that no one
meant.

## Cost
An alert that stalls for over 3 s is still two maydays, one of them marked as damaged to its sender.

## Test
`test_an_alert_that_is_sent_back_raises_nothing`, `test_one_cancel_clears_both_parts_of_an_alert_that_stalled` and
`test_a_casevac_is_saved_again_only_if_the_node_has_lost_it` in `interop/test_tak_calls.py`. The key is checked in
`interop/test_tak_limits.py`.
