Status: fixed

# 2840: A burnt issuer's evacuation is whole without a crew that was moved out

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A team's relay and one crew were cut off, and the team evacuated itself. `ic` moved its other crew out. The relay burnt, and the first crew brought the order to `ic`, which then retired the team as gone.
The roll call was whole with 1 of 1, and a wait exited 0. The moved crew's radio was in no list, and never got the order. That happened in all of four runs.

## Cause
`ask_gone_crews` runs only at a change to the tree. A post that gets the order after the move never asks that crew, and a roll call stops waiting for an issuer that has gone home.

## Fix
Whom an order follows is now worked out from the [departures](../departures.md) that a node holds, whenever the order arrives. No one has to ask the crew.

## Test
`roll_calls::departures::a_burnt_issuers_evacuation_is_not_whole_without_the_crew_that_was_moved_out`, which failed before the fix.
