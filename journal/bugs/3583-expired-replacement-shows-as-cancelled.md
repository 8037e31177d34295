Status: open

# 3583: A radio that misses a replacement until it expires shows the old route as cancelled

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. Give an evacuation with no expiry. Cut off a radio that has it.
2. Run `order evacuate --replaces ID "Go north" --expires 10`.
3. Heal the cut after 15 s.

The radio's inbox gets a `cancelled` entry for the old order, with no doubt, and `inbox` says "It has been cancelled." No one cancelled anything, and the other radios say that the new route has expired.
So the one person who never had the new route is told that the evacuation was called off. It showed in 2 of 2 runs. [The manual](../../docs/routes.md) says that the old order gets no `cancelled` entry.

## Cause
Not traced.

## Fix
None yet. The radio should say that the route was changed, and that the new one has expired.

## Test
None.
