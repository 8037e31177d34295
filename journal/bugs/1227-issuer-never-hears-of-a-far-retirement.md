Status: fixed

# 1227: An issuer on an empty disk never learns that a former target was retired

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seed 5276.

## How it showed
A team was added, moved to another division and retired there. Its first division lost its disk. `ic` had the team's radios as `released` on that division's orders, and the division did not.

## Cause
The retirement of an added unit elsewhere is history, which no comparison brings.

## Fix
It is compared with any side whose roll calls name one of its radios, as their enrolments are.

## Test
`units::overtaking::an_emptied_issuer_learns_that_an_added_unit_was_retired_in_another_division`.
