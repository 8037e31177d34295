Status: fixed

# After a salvage, a radio confirmed a cancellation that its inbox never showed

## Found by
A model testing from outside, on real processes.

## How it showed
One bit flipped in an order's row, on a radio that had the order in its inbox. `ic` cancelled it, and `cancel --wait` exited 0. The inbox still had only `applied`.

## Cause
The entry of a cancellation was made from the command's body, and was left out if there was none. The receipt was given all the same.

## Fix
Without a body the words come from the inbox's own entry. If the disk can't give that, there is no receipt.

## What failed
Fetching the body again. Neighbours need not keep a cancelled command's.

## Cost
One read of the inbox for each such cancellation.

## Test
`a_cancellation_follows_an_order_whose_own_row_is_lost` in `crates/sim/tests/salvage/`.
