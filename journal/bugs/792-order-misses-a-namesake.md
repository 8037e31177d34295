Status: fixed, as a doubt

# 792: An order to a name never reached the second radio of that name

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` lost its disk, gave a name out again, and ordered that name to evacuate. When the first radio came back, the roll call had it as missing for good, and nothing said why. A later order replied `devices: 1`, though it had two targets.

## Cause
An order is signed for one id. Its issuer makes one for each radio of the name that it knows of at that time.

## Fix
The order has the doubt `not_sent_to_namesake` at its issuer and above, which says to give it again. `devices` counts every radio of the name.

## What failed
Having the issuer sign a copy when it learns of the other radio was ruled out on paper. An order with no key has no token, so the copy would be no twin, and cancelling the order would leave the copy standing.

## Cost
None.

## Test
`enrol::clashes::an_order_from_before_a_name_was_known_to_be_doubled_says_that_it_goes_to_one_radio` failed without the fix.
