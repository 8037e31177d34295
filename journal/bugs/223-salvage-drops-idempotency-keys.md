Status: open

# 223: A salvage without room keeps an order and drops its key

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
`ic`'s disk was mostly full of telemetry when a bit flipped. The salvage said that it had lost only telemetry. A repeated `POST` then gave a new id, and the inbox had the order twice.

## Cause
The salvage of 218 keeps the rows that are vital, and the table of replies is not, as telemetry writes to it too.

## Fix
None has been tried yet. It should keep the replies that the order of telemetry's keys does not list.

## Test
`open_a_salvage_without_room_keeps_the_idempotency_key_of_an_order`, in `crates/store/tests/salvage.rs`, is expected to fail.
