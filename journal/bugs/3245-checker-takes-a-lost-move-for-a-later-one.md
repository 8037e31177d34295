Status: fixed

# 3245: The checker takes a move that has lost for a later one to the same parent

## Found by
Swarm seed 220000177, with `--season deputy,move_unit --audiences --extras`.

## How it showed
Two posts that were apart moved a team to `d1` and to `d2`. The move to `d1` won, and the team saved it. An evacuation of `d2` then "wrongly" left the team out.

## Cause
The checker. A move counts as lost if its unit never saves it, and a unit counts as having saved a move when it next names that parent. The team was moved to `d2` again a minute later, so the lost move seemed to be under way all that time.

## Fix
A move's new chain is not held to bind the unit if that saved a rival's move, and was then moved to the same parent again. The later move binds from its own call.

## Test
The checker's `a_move_that_has_lost_binds_no_one_though_a_later_one_is_to_the_same_parent`. A move that is made after the rival's was saved still binds.
