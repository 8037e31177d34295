Status: fixed

# 1226: A name drops out of a roll call if its new radio's retirement overtakes the enrolment

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seed 5296.

## How it showed
`ic` replaced a radio and retired its crew while the deputy was away. The deputy's evacuation, which had awaited that name, then had it nowhere.

## Cause
The retirement lists the new radio, which the deputy did not know, so it listed no one. The enrolment then took the old radio off the roster as if its heir were on it.

## Fix
An enrolment of a radio that is already retired releases those that it replaces.

## Test
`units::overtaking::a_name_stays_if_the_retirement_of_its_new_radio_overtakes_the_enrolment`.
