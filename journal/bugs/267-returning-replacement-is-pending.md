Status: fixed

# 267: A replacement was `pending` for an order that had expired while it was away

## Found by
A model testing from outside, on real processes.

## How it showed
A radio was replaced, and the new one moved to another crew. An order to the first crew was given and expired. When the radio came back, it was `pending`.

## Cause
A latecomer is awaited if it replaces a radio that was awaited. Any retired radio that was last in the target counted as one, however long ago it had been retired.

## Fix
That holds only for a replacement whose card has no stay outside the target. One that has been away is named only if the issuer has listed its call sign, as it was while it was away.

## What failed
Nothing else was tried.

## Cost
None measured.

## Test
`last_word_roll_calls::a_replacement_that_was_away_while_an_order_stood_is_not_pending_when_it_returns` failed without the fix.
