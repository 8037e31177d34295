Status: fixed

# 2010: A moved crew's former team read a cancelled order as standing

## Found by
A model that tested real processes from outside: the outside case `moves/former_parent_says_a_cancelled_order_stands`.

## How it showed
A crew was evacuated and moved, and the order was cancelled. Read by its id on the former team, it was still `standing` after 120 s, with no doubt.

## Cause
A cancellation goes only where its order is needed. Lists leave other copies out, and a read by id showed them as they were.

## Fix
Such a copy has the doubt `maybe_ended`, which says whom to ask.

## What failed
Sending the cancellation to every unit that was ever above its target was weighed. It would stay in their comparisons all season.

## Cost
None on the air.

## Test
`roll_calls::lasting::a_former_team_does_not_vouch_for_the_order_of_a_crew_that_has_gone` failed without the fix.
