Status: open

# 1204: A roll call doubts a crew that was never in its target

## Found by
Swarm seed [1390032](1204-1390032.toml).

## How it showed
One post moved a crew out of its team, and 18 s later the other moved that team under `d2`, which was cut off. After the heal, `d2`'s evacuation named the crew's two devices under `maybe_left`.

## Cause
It has not been traced. By reading, `d2` heard of the team's move first, and so held the crew for a moment.

## Fix
None. The doubt is on the safe side, but it keeps a wait from exiting 0.

## Test
None but the scenario, which depends on its draw.
