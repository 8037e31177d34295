Status: fixed

# 1092: A parent that dies just as its link comes back can pass for alive for 50 s

## Found by
`echelon sim --season deputy,add_unit,move_unit,retire,replace_relay --swarm 99..99`, just before `582fb28e`. The links were half duplex, with fades of a second.

## How it showed
A team came out from behind a ridge, and heard its division at 38.7 s. The division had been killed at 38.6 s. The team showed that link as up until 89.5 s, and did not turn to its
standby, which it heard throughout. An evacuation came 62 s after the path did.

## Cause
An outage of under a minute counts as loss, and a lossy link is given up to 50 s before it counts as dead. Since bug [942](942-live-relay-taken-for-dead.md), a unit looks for a detour after 10 s of silence anyway, but only if it carried no one.

## Fix
On private links every unit now does so. The link itself still counts as up for as long, as nothing tells it from one that fades, and it may be the only one.
A relay on a net keeps its patience. There it gives up a dead head by hearing the standby's calls.

## Cost
A relay may turn away from a parent whose link has only faded. Of the first 1,500 seeds with bad links, 178 were late before and 180 after, and none was wrong.

## Test
`spare_paths::detours::a_relay_soon_goes_round_a_parent_that_dies_just_as_its_link_is_back`, which failed without the fix.
