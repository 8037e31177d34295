Status: fixed

# 2431: TAK said that an order had not been cancelled, though its node held the cancellation

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A team left its division, which then cancelled its evacuation. No CANCELLED came, and new handsets were told that it had not been cancelled. The console's amber banner stayed too.

## Cause
Neither looked again at an order that the unit had left.

## Fix
Both go on asking for it by its id. The chat now says only what the radio knows.

## Cost
One read for each such order when the orders change. The console makes one a second.

## Test
`test_a_cancellation_that_comes_after_the_move_is_told` in `test_tak_former_units`, and "a former unit's evacuation leaves the page when the node hears of its end" in `moves.test.js`, failed before.
