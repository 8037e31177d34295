Status: partly fixed

# 608: "It is safe to try again" doubled an order

## Found by
A model testing from outside, in the console.

## How it showed
A reply was lost. After one character was changed, or the node's disk was emptied, pressing Send again made a second order.

## Cause
A changed body got a new idempotency key. A node that loses its disk loses its keys (bug 211).

## Fix
Every try of one question has the same key. If the node answers `conflict`, the earlier form was saved: the page says so, and sends the new form only at another press.
A mayday's new words go at once. Before it repeats an order, the page looks for it among those that the node has got back. It no longer says that trying again is safe.

Since bug 211's fix the node knows the key of an order that it has got back, so a changed one is answered with `conflict` too. An order is still doubled if it is repeated before the emptied node has it back.
Bug 211 shows why that can't be helped.

## What failed
Refusing to repeat an order while the node is stale was ruled out on paper: it would hold back an evacuation for as long as any unit is unheard.

## Cost
One read before each repeat of an order.

## Test
`writes.test.js`: the three tests of orders that are changed, come late, or have lost their key, and that of a mayday's new words.
"open: an order is not doubled by a node that has lost its key and has yet to get it back" shows what remains.
