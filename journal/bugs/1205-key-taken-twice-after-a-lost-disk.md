Status: open

# 1205: After a lost disk, an idempotency key can be taken for another order

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` gave an order with a key, lost its disk, and caught up. Another order with that key got 201, where it should get 409. The true retry of the first then got 409.

## Cause
By reading, an order's signature is marked by its key and its request together. So a node that has only the order knows a retry, but not the key alone.

## Fix
None. Both orders stand and neither is doubled, and it takes a client that uses one key for two orders.

## Test
None.
