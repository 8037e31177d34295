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

We had taken the second that a proof lost at each hop for waiting. Part of it was rounding: each hop rounded a time down to half a second, and then up to a quarter for the wire.

## Fix
- A unit that carries three or more of its own tier reports presence every 200 to 400 ms, and not every 1 to 3 s.
- A set of sightings keeps the earliest true time among them, unrounded.
- A unit leaves a detour for one that is four or more hops shorter.

Each row is six seeds, with 36 reads from 60 to 235 s after the cut. It has the reads of 216 that showed anyone as absent, and the most that one showed. The air is the mean on the links that a team dials, with 40 teams.

| | 40 teams, 80 devices | 20 teams, 300 devices | air, B/s |
| --- | --- | --- | ---: |
| before | 214, up to 30 | not run | 497 |
| shorter detours alone | 55, up to 12 | not run | 522 |
| the faster pace alone | 8, up to 13 | 27, up to 46 | 560 |
| that, and shorter detours | 0 | 4, up to 9 | 581 |
| the faster pace, and no rounding | 0 | 10, up to 17 | 526 |
| **all three** | **0** | **5, up to 6** | 562 |

## What is left
In the last two rows, every such read came within 75 s of the cut. The ring turns round one team at a time, at 4 s each, so the far teams are still late. No one stays absent.

It takes longer if a cut-off team leaves only the other way round a ring of 40. In two runs, 10 of the 39 devices with a path showed as absent after 60 s. In one they were all present after 95 s. In the other 13 were absent at the last read, after 115 s.

## What failed
The table has the most that were absent in twelve reads, for each of two to five seeds. Neither change was kept.

| change | 40 teams, 80 devices | 20 teams, 300 devices |
| --- | --- | --- |
| a report with a date over 16 s old goes up every second, and again if it is lost | 13 to 24 | 30 to 47 |
| that, and a lagging device stays on the list until its proof is 48 s old | 23 to 37 | 43 to 52, but none in 21 reads of 24 |

We concluded that lists would have to be split by distance and not by id. They did not. With the fix's pace, letting a device lag 6 or 10 s more before it leaves the list helped one shape and hurt the other, and half that pace brought absences back.
Choosing the pace by a unit's own distance from the root was built first. It would also have hurried every crew below a long ring, as while `ic` is dead.

A unit that turned at once to a neighbour that had itself turned round the ring was built too, and reverted. With 20 teams and 300 devices, 2 and 4 devices then showed as absent a minute after the cut, on two seeds.
Without it, no read in the first 90 s showed anyone absent on those seeds. We did not trace why.

The last of `n` teams in a row has a way up after about 10 + 4 `n` s, so the deadline is sure only for up to 12 in a row.

## Cost
Measured: about 65 B/s more on each link of such a chain. Nothing changes in a whole tree. Each shortening of a detour costs a comparison.

## Test
`presence::devices_on_a_long_detour_show_as_present_after_a_minute`, which was an expected failure.
`open_deadlines::bad_days::open_devices_show_as_present_a_minute_after_their_ring_must_turn_round` is expected to fail.
