Status: fixed

# 268: An emptied radio asked about an overruled reassignment after its next start

## Found by
A model testing from outside, on real processes.

## How it showed
Three units reassigned a radio in turn. It started on an empty disk, rightly in the last crew. After a reboot it asked its holder about the second order's crew.

## Cause
A start weighs again each reassignment that its inbox does not have ahead of the one that decided the crew. This inbox lacked that one, as the radio had left its issuer.

## Fix
In such an inbox, an order whose receipts say that the radio has obeyed it is done with.

## What failed
Nothing else was tried.

## Cost
None measured.

## Test
`reassignments::an_emptied_radio_asks_about_no_order_that_it_had_obeyed_when_it_restarts` failed without the fix.
