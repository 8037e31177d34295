Status: open

# A replacement is pending for an order that was confirmed and has expired

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
Everyone confirmed an order, and it expired. A radio was then replaced, and the new one, which can never apply it, is pending. `5f514d1` does the same.

## Cause
A roll call takes today's members for targets, and drops a replaced radio's receipt.

## Fix
None yet.

## What failed
Nothing was tried.

## Cost
None.

## Test
`last_word_roll_calls::open_a_replacement_is_not_pending_for_an_order_that_was_confirmed_and_has_expired`.
