Status: fixed

# 223: A salvage without room keeps an order and drops its key

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
`ic`'s disk was mostly full of telemetry when a bit flipped. The salvage said that it had lost only telemetry. A repeated `POST` then gave a new id, and the inbox had the order twice.

## Cause
The salvage of 218 keeps the rows that are vital, and the table of replies was not, as telemetry writes to it too.

## Fix
A key is now kept just when its write is, which the saved reply tells. Every key but telemetry's is vital. The last resort, which keeps only critical events and
clearings, had the same fault, and now keeps their keys. It drops an order's key with the order, as a retry would otherwise be told of an order that is gone.

## What failed
Keeping the replies that the order of telemetry's keys does not list was ruled out on paper. Earlier releases listed every key there, and that table may be the damaged one.

## Cost
Each keyed write's reply is parsed once more as it is committed. No format changed.

## Test
`a_salvage_without_room_keeps_the_idempotency_key_of_an_order` in `crates/store/tests/salvage.rs`, and `a_salvage_without_room_keeps_the_keys_of_what_it_keeps` in `crates/sim/tests/salvage/`.
