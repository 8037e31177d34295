Status: fixed

# 1205: After a lost disk, an idempotency key can be taken for another order

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` gave an order with a key, at once lost its disk, and caught up. Another order with that key got 201. The true retry of the first then got 409.

## Cause
The first guess, that an order's mark covers its request, was wrong. The mark is the key alone, and a node that has the order back does refuse another. The script had not checked that the order was back, and it may never have left.

Until it is back the node can't know the key, and must not hold up an evacuation to find out. The fault comes afterwards: the key's saved reply, or the first order with its mark, hides any other write under that key.

## Fix
A request that does not match the saved reply is also looked for among the records, and against every order that has the mark. It costs no byte.

## Test
`api_writes::retries::each_of_two_writes_that_a_lost_disk_let_share_a_key_is_known_by_its_retry`.
