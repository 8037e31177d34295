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
To everyone else it is an ordinary signature. When a key has no row, the node signs its earlier records again under that key, and one that comes out the same is the first try (`writer/draft/recall.rs`).
A changed order is refused with `conflict` if it is among the 64 newest that were lost.

An enrolment waits until every unit has been heard, so it is never doubled. A revocation that is repeated too early is the same record again, and spares the radios that followed it (bug 229).

Still open, and on the safe side:

- An order that is repeated before the node has it back, or after it has been swept, is issued again.
- An event that is repeated on a radio that has lost its disk is saved again. So a mayday is raised twice.
- What an earlier release signed has no mark.
- On a copy that was taken from a running node, an order from later in that start is issued again if the retry is reworded, or if 64 newer orders have the same text. That is so even with all orders back.
  A model testing from outside found it on real processes, in 2 runs of 2. The copied disk has run that start, so `recall_order` takes none of its orders for lost. No fix has been tried for this.

## What failed
- For an order that has yet to come back, no fix is possible. The emptied node is in the same state whether the key is new or not, and promise 13 has it issue at once. Waiting would hold back an evacuation
  while any unit is unheard. Cancelling the second when the first returns would tell firefighters that an evacuation is cancelled.
- A device signs nothing, so an event has no signature to mark. A hash in the event itself changes its signed, saved and coded forms, and was not built. Matching by text and position was ruled out, as it could
  swallow a real second mayday.
- A few bytes of the key's hash in each order. They would cross every link to every target, and change three formats.

## Cost
A row of about 100 B on disk for each keyed write that is not telemetry, by count of its fields. No byte on the air, but for 4 in the enrolment that follows a keyed revocation. A new keyed order takes a signature for each
earlier start's order with the same text, 64 at most on a disk that has lost nothing. That was not timed.

## Test
`api_writes::no_amount_of_telemetry_pushes_out_a_mayday_s_key`, `a_retry_gets_the_first_result_on_a_restored_disk_that_has_its_order_back` and `a_repeated_change_of_the_roster_does_nothing_twice_on_an_emptied_disk`.
Expected to fail: `api_writes::open_a_retry_gets_the_first_result_before_an_emptied_disk_has_its_order_back` and `open_a_retry_raises_no_second_mayday_on_an_emptied_disk_that_has_the_first_back`.
So are `open_a_reworded_retry_is_refused_on_a_copy_that_was_taken_from_a_running_node` and `open_a_retry_gets_the_first_result_behind_many_like_orders_on_a_copy_that_was_taken_from_a_running_node`.
Those two failed so on each of 30 seeds, and passed on each of 10 with an empty disk.
