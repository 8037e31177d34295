Status: fixed

# 1747: A roll call loses the names that are retired or revoked in the batch that saves its order

## Found by
Swarm seed 1743144, at `9f440dfe`.

## How it showed
A paused `ic` was asked for an evacuation and then for a division's retirement. Five of that division's names dropped off the roll call as they confirmed the retirement, until their receipts came 0.1 s later.
In the test, a radio that is off and is retired as gone is in no list for good.

## Cause
A retirement or a revocation lists its radios on the post's standing orders, in its own batch. It found those orders in the replica, which lacks the ones that are drafted in the same batch.
Two requests share a batch whenever both come during one fsync.

## Fix
A change to the roster or the tree waits for the next batch if this one has an order. An order already waited behind such a change. The other way, to look through the draft too, would have to be repeated for each thing that a change reads of the orders.

## Cost
One more fsync for such a change. The order waits for nothing.

## Test
`units::overtaking::an_order_keeps_those_who_are_retired_or_revoked_before_it_is_saved`, which failed without the fix.
