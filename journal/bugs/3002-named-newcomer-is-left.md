Status: fixed

# 3002: A radio that a cut-off issuer's evacuation names is shown as `left`

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A cut-off `d1` evacuated an enrolled radio by name, and `ic` moved its crew away. After a restart of `d1` and the heal, the radio was `left` and never got the order.

## Cause
The issuer had lost the times of the enrolment and the move, and left the verdict to a post. A post weighed only the crews that had been asked, and an order to radios asked none.

## Fix
The crew's [departure](../departures.md) names the radio, so no node needs a time.

## Test
`roll_calls::departures::an_evacuation_follows_a_newcomer_that_it_names_through_a_restart_of_its_issuer`, which failed before the fix.
