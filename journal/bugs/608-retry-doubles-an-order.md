Status: fixed

# 608: "It is safe to try again" doubled an order

## Found by
A model testing from outside, in the console.

## How it showed
A reply was lost. After one character was changed, or the node's disk was emptied, pressing Send again made a second order.

## Cause
A changed body got a new idempotency key. A node that loses its disk loses its keys (bug 211).

## Fix
Every try of one question has the same key. If the node answers `conflict`, the earlier form was saved: the page says so, and sends the new form only at another press.
A mayday's new words go at once. It no longer says that trying again is safe.

Since [bug 211](211-repeated-write-happens-twice.md)'s fix a retry is one order whatever has become of the node's disk, so the page only sends the same key and body again.

## What failed
Refusing to repeat an order while the node is stale was ruled out on paper: it would hold back an evacuation for as long as any unit is unheard.

For a time the page looked for its order among those that the node had got back. That guessed by ages, missed what had yet to come back, and is deleted.

## Cost
None.

## Test
`writes.test.js`: the tests of orders that are changed, come late or are repeated, and that of a mayday's new words. The node's side is in `api_writes::retries`.
