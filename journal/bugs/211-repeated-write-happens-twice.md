Status: partly fixed

# 211: A repeated write happens twice

## Found by
A model testing from outside.

## How it showed
A mayday was raised under an idempotency key and cleared. After 100,000 keyed readings, 28 hours at one a second, the same request raised a second one.

An issuer that was restored from a backup got its order back from its neighbours, and issued it again when the request was repeated.

## Cause
All keys shared one queue of 100,000. And a key was a row on the writer's own disk alone, so it did not come back with the record.

## Fix
Only telemetry's keys queue. Those of every other write are kept for good. Keys that an earlier release had queued still leave in their turn.

An order, an enrolment and a revocation now carry their key in their signature. Ed25519 takes its nonce from a secret prefix and the message, and for a keyed write the prefix also depends on the key (`sign_marked`).
To everyone else it is an ordinary signature. When a key has no row, the node tests its earlier records against that key, and one that passes is the first try (`writer/draft/recall.rs`).
A changed order is refused with `conflict`.

Every order of an earlier start is tested. The signer can check a nonce with two hashes (`mark_test`), so it need not sign again.

An enrolment waits until every unit has been heard, so it is never doubled. A revocation that is repeated too early is the same record again, and spares the radios that followed it (bug 229).

Still open, and on the safe side:

- An order that is repeated before the node has it back, or after it has been swept, is issued again.
- An event that is repeated on a radio that has lost its disk is saved again. So a mayday is raised twice.
- What an earlier release signed has no mark.

## What failed
- The first fix signed again, and so tested only the orders that looked lost, and the 64 newest with the same text. A copy of a running node has run the start that issued the order, so none looked lost.
  A model testing from outside doubled an order that way on real processes, in 2 runs of 2.
- For an order that has yet to come back, no fix is possible. The emptied node is in the same state whether the key is new or not, and promise 13 has it issue at once. Waiting would hold back an evacuation
  while any unit is unheard. Cancelling the second when the first returns would tell firefighters that an evacuation is cancelled.
- A device signs nothing, so an event has no signature to mark. A hash in the event itself changes its signed, saved and coded forms, and was not built. Matching by text and position was ruled out, as it could
  swallow a real second mayday.
- A few bytes of the key's hash in each order. They would cross every link to every target, and change three formats.

## Cost
A row of about 100 B on disk for each keyed write that is not telemetry, by count of its fields. No byte on the air, but for 4 in the enrolment that follows a keyed revocation. A new keyed order takes two hashes for each
order of an earlier start that its issuer still holds. That is by count, and was not timed.

## Test
`api_writes::no_amount_of_telemetry_pushes_out_a_mayday_s_key`, `a_retry_gets_the_first_result_on_a_restored_disk_that_has_its_order_back` and `a_repeated_change_of_the_roster_does_nothing_twice_on_an_emptied_disk`.
Expected to fail: `api_writes::open_a_retry_gets_the_first_result_before_an_emptied_disk_has_its_order_back` and `open_a_retry_raises_no_second_mayday_on_an_emptied_disk_that_has_the_first_back`.
For a running copy, `a_reworded_retry_is_refused_on_a_copy_that_was_taken_from_a_running_node` and `a_retry_gets_the_first_result_behind_many_like_orders_on_a_copy_that_was_taken_from_a_running_node`, which pass.
