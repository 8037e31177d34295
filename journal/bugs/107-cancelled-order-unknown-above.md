Status: fixed

# An order that was cancelled before it reached a unit was unknown there for good

## Found by
A model testing from outside, on real processes.

## How it showed
A crew behind a ridge evacuated itself and cancelled. After the heal `ic` answered 404 for the roll call. So did an issuer that had been restored from a backup.

## Cause
A cancellation took its body's place in every queue and comparison, and every read needs the body.

## Fix
The cancellation still goes first and alone. A unit that lacks the body gets it in one item with the cancellation, so that it can never stand. That item is queued at a low priority when
a cancellation displaces a body, and passed on by each unit to which it is new. Comparisons cover it with the critical events, after the picture. A device hands its body back with any cancellation.

## What failed
Comparing the bodies with the commands or the roster was ruled out on paper, as orders and catching up would wait for texts that bind no one. So a unit that has just become ready
may answer 404 for some seconds more. Expired commands followed in [131](131-expired-order-unknown-above.md).

## Cost
A cancelled command that a unit had missed crosses the link twice, once as a cancellation and once whole. Wire 4 has a new form of `Command`. Devices are sent nothing more.

## Test
`ended_orders.rs`: `units_above_get_an_order_that_was_cancelled_behind_a_ridge` and `units_that_lose_their_disks_get_a_cancelled_order_back`. Both failed without the fix.
