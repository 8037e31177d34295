Status: fixed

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
When a replacement expired, its issuer cancelled the old order so that both could be swept. A radio could not tell that from a person's cancellation.

## Fix
That cancellation now names its own order as its rival, which marks it as a lapse. It gives no inbox entry and no line in the record. The radio shows the order as expired, and says that its route was changed. [The journal](../false-safe.md) has the options and the limits.

## Test
`orders routes::a_radio_that_misses_a_replacement`, which failed before the fix.
