Status: fixed

# 6211: Only a route's issuer hears that a leaver has gone back in

## Found by
A model that tested the fix of [6200](6200-safe-outlasts-a-return.md) on real processes. It is no regression.

## How it shows
A post evacuates an area of a division, or changes that division's route. Someone says `safe`, and joins another division. Their radio and its new crew lose their disks, and the radio reports from inside the area and dies.
The post has them as `inside`. Their old division has them as safe, with no doubt, and `--wait safe` there exits 0.

## Cause
By reading. `tell_issuers_of_returns` records a setback only if that route's issuer is not above the crew. The target, and the issuers of the other routes, hold the roll call too.

## Fix
The crew now asks that of every unit that holds the roll call. It costs one record for each such return.

## Test
`safety::returns::so_does_the_target_of_a_posts_order`. A post's change of the route has no test of its own.
