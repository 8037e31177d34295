Status: open

# K38: Memory that is resumed twice gives away a key

## Found by
It is the journal's own.

## How it showed
Two runs brought `ic` to the same state, as a snapshot of its memory would, and then gave evacuations with different texts. Both signatures had the
same nonce, from which anyone who holds them can work out the key.

## Cause
`ic` and the divisions publish the nonce of their next evacuation [ahead of it](../orders.md), so it can't depend on the text. A session's frames are
numbered from memory too, so their nonces would repeat as well.

## Fix
None yet. Plain Ed25519 signatures would keep the key safe, and make an evacuation at least 32 B longer at each hop. Frames would need a cipher that
survives a repeated nonce.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`open_bounds::open_memory_that_is_resumed_twice_signs_no_two_orders_with_one_nonce` is expected to fail. It covers signatures, and not frames.
