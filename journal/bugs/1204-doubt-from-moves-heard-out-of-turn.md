Status: fixed

# 1204: A roll call doubts a crew that was never in its target

## Found by
Swarm seed [1390032](1204-1390032.toml).

## How it showed
One post moved a crew out of its team, and 18 s later the other moved that team under `d2`, which was cut off. After the heal, `d2`'s evacuation named the crew's two devices under `maybe_left`.

## Cause
A change that concerns a division is sent there ahead of others. So `d2` had the team's move 26 s before it knew that the crew had left the team and saved that. It named the crew as pending meanwhile, and a roll call drops no name.

## Fix
A team's move lists the crews that it takes along. A crew that is in its founding team, by all that a node holds, and that no move of that team lists, had left before. The team's new division does not count it as a target (`crews_not_brought_into`).

A crew that was added to the team, or moved there, may have come after the team's move, so the list proves nothing about it. It is still named, and is then `left` or `maybe_left`.

## What failed
Our first fix looked only at crews of which no move had come. The seed still failed. It passed once the fix also covered a crew whose move had come without the word that it was saved.
Sending changes in the order in which they were made was weighed, and not built: an order would then wait for other divisions' changes.

## Cost
Nothing on the air. A division looks at each of its teams' changes when it lists an order's targets.

## Test
`units::overtaking::a_crew_that_had_left_a_team_is_in_no_roll_call_of_the_teams_next_division`, which failed without the fix. The seed now keeps every promise.
