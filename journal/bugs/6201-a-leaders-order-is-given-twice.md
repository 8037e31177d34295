Status: fixed

# 6201: A leader's cancelled order was given again

## Found by
Testers, which are models, on real processes at `32c7234d`.

## How it showed
An inbox had `applied`, `cancelled` and `applied` for one request. Either the relay was replaced while the radio was still trying, or the leader of a crew and its team repeated a request with its key after its target had moved to the next crew.

## Cause
Only the relay that took a request knew it: by its disk, or by a token made from its signing key.

## Fix
A leader's order has a token that is made from the leader, the key and the request. Any relay that holds an order with that token, from a unit above its target, answers with that. A new relay that has yet to get it back gives a twin, which ends with the first.
The radio also sends a repeat to the relay that it asked before.

After a restart of the radio and a move of the target, the second relay must hold the first order. So a repeat is not known there once that has been swept, an hour after its end, or while the two relays are parted.

## Test
`orders/leaders/relays.rs`.
