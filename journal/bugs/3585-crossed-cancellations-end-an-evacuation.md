Status: fixed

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
After crossed cancellations, the evacuation was called off by cancelling its first order. That record did not say what its writer knew, so an earlier cancellation, or its sweep, was read the same way.

## Fix
The first order no longer has a say. To cancel again signs a cancellation that names no rival, which takes the place of the one that did. [The journal](../false-safe.md) has the options and the limits.

## Test
`orders routes::rivals::crossed_cancellations`, which failed before the fix.
