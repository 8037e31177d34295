Status: partly fixed

# 2370: An order that follows a revocation can reach the stolen radio

## Found by
Reading. It was then shown in the simulator.

## How it showed
`ic` revoked a radio, and ordered an evacuation as soon as that had returned. The radio got the order in 9 of 20 seeds. The roll call says so.

## Cause
Orders go ahead of all else and take the spare links too. A revocation goes with the roster.

## Fix
For a minute after it has revoked or replaced a radio, or has heard that the other post did, a post signs that radio's id into each order (`sync/just_shut_out.rs`). The list is saved, so a restart does not lose it.
A unit that gets such an order ends the radio's session before it sends anything, and opens none for a minute. The revocation is due by then. So the news takes every way that the order does, and no order waits.

Only the revocation lasts. [2802](2802-barred-radio-is-welcomed.md) has what happens if it is voided as a thief's.

The list has the last 32 radios, as each adds about 3 B to every hop of an evacuation. If more are shut out within a minute, the earlier ones race as before. So does the order of a lower unit, which may not shut anyone out.

## What failed
These were judged on paper. To send revocations in the orders' class is not enough, as their frame is lost three times in ten while the order's arrives. To have one ride on every frame with a later order costs about 85 B where its id costs 3,
and needs a rule for each of spare links, pieces and broadcasts. An unsigned hint would let a captured relay silence any radio. To withhold only that order would leave a net's key with the thief.

That a cut-off division can't revoke is no fault. If its relay could, so could whoever had captured it, and each radio that it revoked would have no mayday. The packets of the two are the same.

## Cost
By count, an order in that minute is 3 B longer, and up to 3 B more for each radio. Every order takes 16 B more memory.

## Test
Three tests in `revoke::later_orders` failed without the fix: after a revocation or a replacement, after a restart of the post, and from the other post.
`open_nor_does_a_divisions_order` is expected to fail.
