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

## Test
The checker's `a_newcomer_may_take_the_old_divisions_order_to_its_crew_only_until_that_must_know_of_its_teams_move`. An order to another crew, and one taken after 60 s, are still wrong.
