Status: open

# K30: Devices show as absent on a long detour

## Found by
The swarm; it is the journal's own.

## How it showed
Every device of a division moved to a random crew. Then all teams but one lost their uplinks, and went round their ring. The table has the most that
`ic` showed as absent in six reads, from 60 to 110 s later.

| teams | devices | absent | runs |
| ---: | ---: | ---: | ---: |
| 6 | 480 | 0 | 1 |
| 12 | 600 | 115 | 1 |
| 20 | 120 | 3 | 2 |
| 20 | 300 | 60 | 1 |
| 40 | 40 | 12 | 2 |
| 40 | 200 | 56 | 1 |

So it needs no large crews, if the detour is long enough. The other half of the report did not show: 60 s after a division's node came back from 75 s
dead, no one was absent in four runs of 200 to 600 devices. It was first seen with 1,260.

## Cause
We logged every report on the way up in one run of 40 teams. A proof lasts 58 s, and two things use that up.

- The detour was 36 hops long, where 20 would do. A unit keeps an upstream that works, however long its path.
- Moves [shuffle a list](../presence.md#a-shuffled-division-on-one-long-detour), so near and far devices share a date. A far one that lags is put off the list. Every later hop then stops
  vouching for it, and names it only now and then. The last hop vouched for 48 of the 80 devices, and several of its dates were 55 s old.

## Fix
None yet.

## What failed
The table has the most that were absent in twelve reads, for each of two to five seeds. Neither change was kept.

| change | 40 teams, 80 devices | 20 teams, 300 devices |
| --- | --- | --- |
| a report with a date over 16 s old goes up every second, and again if it is lost | 13 to 24 | 30 to 47 |
| that, and a lagging device stays on the list until its proof is 48 s old | 23 to 37 | 43 to 52, but none in 21 reads of 24 |

A proof still aged about a second at each hop, so 36 hops are too many. A cure probably needs shorter detours, and lists that are split by distance and not by id.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_devices_on_a_long_detour_show_as_present_after_a_minute` is expected to fail.
