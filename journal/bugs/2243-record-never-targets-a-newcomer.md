Status: fixed

# 2243: The record had no order for a newcomer who never got it

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
A radio was enrolled under an evacuation of everyone, and never heard. It was pending, but had no `targeted` line.

## Cause
Later targets were noted from the issuer's list, and an order to everyone has none.

## Fix
At the tick after an enrolment, each standing order that binds the radio gets its line.

## Cost
None that we measured.

## Test
In `record::hindsight`, `a_radio_that_is_enrolled_under_a_standing_order_and_never_heard_is_its_target` failed without the fix.
