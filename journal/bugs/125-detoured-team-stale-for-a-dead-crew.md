Status: fixed

# 125: A team on a detour stayed stale for a dead crew whose radios were all heard

## Found by

A model testing from outside.

## How it showed

A crew's relay was dead, and the next crew served its radios. Another team, which reached the rest only through the next division, restarted. It showed every radio as present, and that crew as `unheard` for as long as the detour lasted.

## Cause

An upstream that is not the parent is not believed about a unit that is out of reach. The team could have counted the crew as heard by its devices, but no one told it which were in touch.

## Fix

A side that has a unit on a detour is told which devices of that unit's division are in touch by a detour of their own. It challenges them, as any other node does.

## What failed

Believing the upstream's word for the dead crew would be simpler, but that word may be from long before the team's start.

## Cost

Those adverts name some more devices. The bytes were not measured.

## Test

`spare_paths::detours::a_team_on_a_detour_through_another_division_hears_past_a_dead_crew`, which fails without the fix.
