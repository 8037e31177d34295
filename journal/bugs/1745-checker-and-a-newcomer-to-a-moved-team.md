Status: fixed

# 1745: The checker forbids a newcomer an order that its crew still holds

## Found by
Swarm seeds 1580364, 1583865, 1742604, 1742766 and 1743546, at `9f440dfe`.

## How it showed
In the first two, a radio joined a crew 1.6 s and 3.1 s after its team had saved a move. It took the old division's notice to that crew from its own disk, within 3 ms.

## Cause
The checker. It lets a device take such an order until it has had a steady path to the moved unit. For a target below that unit, it did so only for those who were there at the move.

## Fix
It allows the same for whoever is in that target meanwhile. Such an order may now be taken only in its target, where before a former member could take it anywhere in the moved unit.

Seed 1747539 showed one more case. The old division gave an evacuation 0.4 s after a radio's crew was seen to have saved the move, while another crew of the team had not. The radio took it a second later.
An evacuation now counts as on its way if it was given before the team's last crew had saved the move.

## What failed
The first fix asked whether the target was under the issuer when the radio's crew saved the move. By then the team has left, so it faulted a right answer in seed 1746840. It now asks from when the team saved it.

## Test
The checker's `a_newcomer_may_take_the_old_divisions_order_to_its_crew_only_until_that_must_know_of_its_teams_move`. An order to another crew, and one taken after 60 s, are still wrong.
`a_newcomer_may_take_the_old_divisions_evacuation_until_it_must_know_that_its_crew_has_saved_the_move` and `the_old_chain_binds_a_moved_team_no_more_once_it_has_saved_the_move` have the two later cases.
