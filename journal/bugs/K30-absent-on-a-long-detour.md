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
Not traced. A proof lasts 58 s and ages at each hop, and a [shuffled list](../presence.md#a-shuffled-division-on-one-long-detour) is as old as its
oldest member.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_devices_on_a_long_detour_show_as_present_after_a_minute` is expected to fail.
