Status: partly fixed

# 211: A repeated write happens twice

## Found by
A model testing from outside.

## How it showed
A mayday was raised under an idempotency key and cleared. After 100,000 keyed readings, 28 hours at one a second, the same request raised a second one.

An issuer that was restored from a backup got its order back from its neighbours, and issued it again when the request was repeated.

## Cause
All keys shared one queue of 100,000. And a key is a row on the writer's own disk alone, so it does not come back with the record.

## Fix
Only telemetry's keys queue. Those of every other write are kept for good. Keys that an earlier release had queued still leave in their turn.

## What failed
The second half has not been tried. A few bytes of the key's hash would have to be signed into each keyed command, and travel with each keyed critical event
and enrolment, and a restored node would have to catch up before it answered a repeat. That changes three formats. The fault is on the safe side: an order or a mayday too many.

## Cost
A row of about 100 B on disk for each keyed write that is not telemetry, by count of its fields. No memory.

## Test
`api_writes::no_amount_of_telemetry_pushes_out_a_mayday_s_key`. The expected failure is
`api_writes::open_a_retry_gets_the_first_result_on_a_restored_disk_that_has_its_order_back`.
