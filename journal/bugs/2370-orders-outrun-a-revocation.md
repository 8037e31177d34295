Status: open

# 2370: An order that follows a revocation can reach the stolen radio

## Found by
Reading. It was then shown in the simulator.

## How it showed
`ic` revoked a radio, and ordered an evacuation as soon as that had returned. The radio got the order in 9 of 20 seeds. The roll call says so.

## Cause
Orders go ahead of all else and take the spare links too. A revocation goes with the roster.

## Fix
None yet. A revocation would have to ride at the head of each frame with a later order, on every link and spare link, until it is acknowledged.

## What failed
Nothing was built. To send revocations in the orders' class is not enough, as their frame is lost three times in ten while the order's arrives. Any sure way makes everyone's evacuation wait for a record that keeps one thief from reading it.

That a cut-off division can't revoke is no fault. If its relay could, so could whoever had captured it, and each radio that it revoked would have no mayday. The packets of the two are the same.

## Test
`revoke::open_no_order_that_follows_a_revocation_overtakes_it`.
