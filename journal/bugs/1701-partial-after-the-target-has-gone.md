Status: fixed

# 1701: A roll call stayed partial once its target had been moved away or retired

## Found by
Searches for [1702](1702-late-copies-for-good.md). The checker never requires a roll call to be whole, so the swarm had passed these. A script that listed the posts' partial roll calls at the check
found a retired target in 8 of 39 scenarios. The outside check then saw the first and the last case on real processes.

## How it showed
- A division ordered a team, which was then moved. The division had it as `out_of_reach` for good.
- If that team then gained a crew, `ic` had the crew as `behind` for good.
- A target that was retired and switched off was `out_of_reach` for good, on every node.

## Cause
A roll call awaited every crew of each unit that the order names, by today's tree. But an order binds no one in a unit that has left its issuer, so a crew that joins there is never sent it.
Nor is a division told whether another's units are in reach. Retired units were left out only below the target.

## Fix
A roll call awaits the units in which its order would bind a newcomer (`open_targets` in `views/sight.rs`). Of a unit that has been moved away, those are the crews that have yet to save the move.
A target or an issuer that has gone home is not awaited.

## What failed
Ninety-five random stories of moves, orders and restarts showed only the first case, once. The second came from reading.

## Cost
Nothing on the air.

## Test
The first three tests of `roll_calls::reshaped`, which all failed without the fix. A retired issuer has no test.
