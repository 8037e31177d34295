Status: fixed

# 2374: An issuer that restarted every hour swept no cancelled order

## Found by
Reading, as a rest of [121](121-first-order-never-swept.md). It was then shown in the simulator.

## How it showed
With a restart of `ic` every 50 minutes, a cancelled order stayed on every node. Memory then grew with each one.

## Cause
The hour counted from when this start had learned of the cancellation.

## Fix
The issuer saves that time in the command's row, and moves it on while a confirmation is awaited. A node's clock goes on from its last saved time, so the hour is one of running.

## Cost
About 7 B in the row, by count. The row of a cancellation that is still awaited is written again at each review.

## Test
`sweeps::an_issuer_that_restarts_more_than_once_an_hour_still_sweeps_its_cancelled_orders` failed without the fix.
