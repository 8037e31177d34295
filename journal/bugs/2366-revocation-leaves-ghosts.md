Status: fixed

# 2366: `post revoke` left a ghost if the deputy had moved or retired the thief's unit

## Found by
A model testing from outside, on real processes.

## How it showed
After a retirement, the list of maydays was `partial` for good, for a radio that nothing named. After a move, `units` had a nameless crew, and orders were `partial`.

## Cause
An honest change that names a void node was taken for proof that the node exists. [2261](2261-move-back-keeps-a-thiefs-unit.md) had mended only the verb's own moves.

## Fix
Once a post has been revoked, an added unit has a place only with its addition, and a retired radio is awaited only with its enrolment.

The tester also saw that a rate which the thief had set again goes back to the default, as an address does. The manual now says to give both again.

## Cost
In such an incident, a move that overtakes its unit's addition takes effect only when that comes.

## Test
`new_relays::after_a_thief::a_thiefs_crew_that_the_deputy_has_retired_or_moved_leaves_no_ghost`.
A tester then found that the fix gave the doubt `change_lost` for such a move of a team. `an_honest_move_of_a_thiefs_team_is_not_said_to_have_lost` was written with the mend.
