Status: fixed

# 1230: A cancellation does not await a radio that its order had named

## Found by
The swarm on a changing tree: seed 12292.

## How it showed
A crew was moved into a team, whose notice then had the crew's first radios as `pending`. Their cards showed that they had left it before. The notice was cancelled, and did not wait for them.

## Cause
The team held no cards of that division until the crew came. It kept such a name in memory alone, as it does after a lost disk, and no cancellation follows those.

## Fix
One who has left a moved crew goes on the replicated list of those who may have been targets.

## Test
`units::overtaking::a_cancellation_awaits_one_who_was_named_for_a_crew_that_it_had_left`.
