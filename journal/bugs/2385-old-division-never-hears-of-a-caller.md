Status: fixed

# 2385: A list of maydays is stale for good after a caller leaves a moved crew

## Found by
Swarm seeds 2380328 and 2380264, with areas, messages and every change to the tree, at `10142a9f`.

## How it showed
A team was moved to another division, and a caller in it joined another crew there. The old division went on listing the mayday, as `stale`.

## Cause
The old chain keeps a mayday until the moved crew says that it has taken the caller along, or a card puts the caller elsewhere ([2271](2271-silent-caller-holds-its-crews-move.md)). This caller had left, so the crew never said so. Its card went to its home, its old crew and its new one, and none of those was in the old division any more.

## Fix
A node that keeps such a mayday already offers it upwards every 10 s. It now asks for the caller's card too, and keeps that card while the mayday is open.

## What failed
Offering our own copy of the card, to be answered with a later one, passed the seeds. But a radio that has never moved or set a capability has no card to offer, as the directed test showed.

## Cost
A question and a card every 10 s on each link of the old chain, for at most 16 callers, while they are in doubt.

## Test
`maydays::moved_crews::the_old_division_learns_that_a_silent_caller_has_joined_another_crew_elsewhere` fails without the fix.
