Status: fixed

# 3005: A reassignment stays pending after the radio's team has left the issuer

## Found by
A random scenario, seed 7000099.

## How it showed
A team and its division each reassigned one radio, 0.1 s apart. The team was then moved to another division. The first division and both posts had the radio as `pending` for as long as the order stood.

## Cause
The radio obeyed the team's order, could not tell whether the division's was later, and asked its holder. It is rightly `pending` while it asks.
After the move the division's order no longer bound it, so it dropped the order and the question, and never said what had become of it.

## Fix
A roll call awaits an undecided radio only while its crew is still under the issuer, or its card shows that it has obeyed. Otherwise it is `left`, as for any order of a former chain.

The radio could have sent a last receipt instead. But one that loses its disk, or drops the order before a failing disk saves that receipt, would be pending for good again.

## Test
`units::departures::a_reassignment_that_a_radio_is_in_doubt_about_awaits_it_no_longer_once_its_team_has_left`.
