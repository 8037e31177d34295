Status: fixed

# 1032: A wait succeeded on an evacuation that a thief had cancelled

## Found by
A model testing from outside, on real processes.

## How it showed
A stolen relay cancelled an evacuation on its radios. On `ic`, `orders ID --wait` said that 2 of 2 have the order, and exited 0.

## Cause
The receipts were true, and the first fix only added the doubt `stolen_cancellation` to the roll call. The exit status did not look at doubts.

## Fix
A wait exits 3 while the order has that doubt.

## Test
`no_wait_succeeds_on_an_order_that_a_thief_has_cancelled`, which is of the command line alone.
