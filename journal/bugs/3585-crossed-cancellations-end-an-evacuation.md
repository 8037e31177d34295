Status: open

# 3585: Crossed cancellations end an evacuation whose first order was once cancelled

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. `d1` gives an evacuation, and cancels it. `ic2` is cut off, and replaces it. Heal the cut: the replacement stands, as it should.
2. Cut `ic2` off again. Each post replaces that replacement. Heal the cut, so that both know of the rival routes.
3. Cut `ic2` off again. Each post cancels its own route, and is told that the evacuation goes on by the other. Heal the cut.

Both routes are then `cancelled`, with no doubt, and the radio says "No order stands". Neither post meant to call the evacuation off. It showed in 2 of 2 runs.
If the first order stands or has expired, the evacuation stays in force with the doubt `route_withdrawn`, as [the manual](../../docs/routes.md#two-routes-at-once) says.

## Cause
Not traced. After crossed cancellations, the evacuation is called off by cancelling its first order. It looks as if an earlier cancellation of that order is read as the same thing.

## Fix
None yet. A cancellation should call off only the routes that its writer knew.

## Test
None.
