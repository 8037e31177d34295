Status: fixed

# 307: What a handset sends vanishes with no word

## Found by
A model testing from outside.

## How it showed
A 911 in protobuf, new words that began the old ones, a CASEVAC that was "saved already" on a lost disk, a cancel on a radio that
was catching up, and a refusal after a reconnection all vanished. Waiting writes died with the gateway.

## Cause
Each read put off the flush of stray bytes. Words were compared with `contains`. The gateway went by its memory of a CASEVAC, and
by a stale list of maydays. Outcomes belonged to one connection, and the queue was only in memory.

## Fix
Stray bytes are answered within 3 s, and then dropped. Words must be equal. A report that comes again is saved again under its
first idempotency key, so the node decides. A cancel waits for a mayday that the gateway raised and the node lacks, and holds up
no later call or cancel. Outcomes are owed to the handset. The queue is on disk before the chat promises more tries.

## What failed
A cancel that waits at first blocked the next cancel, which was merged into it and so spared the newer mayday. A merged cancel now
takes the later place. A waiting write is not held for its fsync, as a stalled disk must not hold up a mayday.

## Cost
A CASEVAC that command has is doubled if it is sent again after the radio lost its disk. If the gateway's own disk fails, it logs
that and works on from memory.

## Test
In `interop/test_tak_calls.py`: `test_bytes_that_are_not_xml_are_answered_while_more_keep_coming`,
`test_words_that_begin_the_old_ones_are_new`, `test_a_casevac_is_saved_again_only_if_the_node_has_lost_it`,
`test_a_cancel_waits_for_a_lost_mayday_and_holds_up_no_later_call_or_cancel` and
`test_an_emergency_waits_across_a_restart_of_the_gateway_and_is_saved_once`. In `interop/test_tak_orders.py`:
`test_a_refusal_reaches_a_handset_that_has_connected_again`.
