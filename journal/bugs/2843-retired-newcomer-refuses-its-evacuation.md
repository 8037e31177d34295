Status: fixed

# 2843: A retired newcomer never takes the evacuation that awaits it

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A cut-off issuer's evacuation followed a moved crew's newcomer, which was out of range. The crew was retired. The radio came back, saved its retirement, and never showed the order, in 5 of 6 runs.

## Cause
A radio that has saved its retirement takes only the orders that list it, and this one was only carried off.

## Fix
The fix of [2700](2700-retiree-is-released-before-its-evacuation.md) covered a radio that gets the order before it saves its retirement. One that saved it first still refused the order.
`still_takes` now counts every radio that the order follows. See [departures](../departures.md) for a crew that has gone home.

## Test
`roll_calls::departures::a_radio_that_has_saved_its_retirement_takes_an_evacuation_that_follows_it`, which failed before the fix. Two earlier attempts showed no fault. This one cuts off the issuer alone, and heals only after the radio has saved its retirement.
