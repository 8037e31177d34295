Status: fixed

# 2034: A division counted a crew that had left the team which it gained

## Found by
The swarm, in seeds 91000389 and 94000652.

## How it showed
A crew was moved out of a team, and the team then to another division. For some seconds that division counted the crew, with no `stale`. The old division lacked it meanwhile.

## Cause
The team's move overtook the crew's. It named the missing move, but only roll calls looked at that. It named nothing if the crew had yet to save its own move.

## Fix
A team's move names the last move of each crew that has left it, if only on paper. While a node lacks such a move, its replies about the divisions and teams concerned are stale (`lacks_a_move_in`). No timeout ends that.
A crew's move out of a team also counts as near to that team's division. It goes with the roster, and the division is not level without it. That covers a post which did not know of the crew's move.

## What failed
The first test cut a division off and hoped for the wrong order, which came in none of eight runs. A radio now carries the moves in one at a time.
To name the move did not mend 91000389. We first guessed that its crew had not saved its move, which was a real gap, but not that seed's. Its post restarts on an old disk as it moves the team.

A change of a revoked post may be named and never come. So once a post has been revoked, nothing is awaited, and only the comparison guards the count.
A move whose new parent is unknown makes nothing stale: the unit stays where it was, just as if the move had yet to come.

## Cost
A few bytes in a team's move.

## Test
`units::prerequisites` failed without the fix.
