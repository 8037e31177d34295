Status: fixed

# 1204: A roll call doubts a crew that was never in its target

## Found by
Swarm seed [1390032](1204-1390032.toml).

## How it showed
One post moved a crew out of its team, and 18 s later the other moved that team under `d2`, which was cut off. After the heal, `d2`'s evacuation named the crew's two devices under `maybe_left`.

## Cause
A change that concerns a division is sent there ahead of others. So `d2` had the team's move 26 s before it knew that the crew had left the team and saved that. It named the crew as pending meanwhile, and a roll call drops no name.

## Fix
A team's move lists the crews that had left it, each with the version of its last move. The team's new division does not count such a crew as a target, unless it holds a later move of that crew (`crews_not_brought_into`).

## What failed
Our first fix looked only at crews of which no move had come. The seed still failed. It passed once the fix also covered a crew whose move had come without the word that it was saved.
Both went by the list of crews that a move takes along. That proves nothing about a crew that was added to the team or moved there, as it may have come afterwards. So such a crew was still named.
Sending changes in the order in which they were made was weighed, and not built: an order would then wait for other divisions' changes.

## Cost
A team's move takes about 7 B more for each crew that has left the team. A division looks at each of its teams' changes when it lists an order's targets.

## Test
`units::overtaking::a_crew_that_had_left_a_team_is_in_no_roll_call_of_the_teams_next_division` and the test after it, each of which failed without its fix. The seed now keeps every promise.
