Status: partly fixed

# 3440: At 3.5 kbps, presence and positions can miss their minute

## Found by
`sim` on `1x2x3x10` at 3.5 kbps, with a key-up of 30 ms, a reading every 30 s, an evacuation every 30 s and 16 maydays. Nothing fails.

## How it shows
On each of three seeds, some devices showed as absent for a while, and some last positions and callers' positions were seconds late. On one seed, callers' positions and two roll calls had not settled at the check.
Crews of 20 at 9.6 kbps kept every promise on two seeds of three. On the other, a crew that a radio had joined kept its roll calls `partial`.

## Cause
A crew's net is about 80% busy. A roll call takes 8 s, a broadcast of news up to 7 s, and a turn for each station 7 s. So a device's turns are 15 to 35 s apart, and the team's net adds its own wait.

Most of the lateness was not for lack of air. [The traces](../net-deadlines.md) found ten rules and timers that made a record wait.

## Fix
Those are mended. On six fresh seeds the findings fell from 711 to 69, but only one seed kept every promise, against none before. Crews of 20 also kept them on one of six, against none, with 95 findings against 981.
What is left is one radio that misses the last summary or two turns in a row, and a radio that changes crews. [A patch](../net-last-totals.patch) for the first has not landed.

## Test
`net_rests::team_mates_follow_a_caller_in_time_on_long_range_radios` holds one part that is mended. What is left is
`net_rests::open_the_picture_keeps_its_minute_on_long_range_radios`.
