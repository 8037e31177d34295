Status: fixed

# 3700: The issuer of an evacuation goes on showing a route that was replaced

## Found by
The swarm, with `--answers --routes --leaders`, in seed 370003. It was in no release.

## How it showed
A crew evacuated one device, which then moved to another division. `ic` replaced the order. The crew, its team and its division listed the old route as standing for good.

## Cause
A replacement went only where its target was.

## Fix
It also goes to the issuer of each order that it replaces, and to the units above those.

## Test
`orders routes::audience::it_reaches_the_old_routes_issuer`.
