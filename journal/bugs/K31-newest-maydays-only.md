Status: fixed

# K31: A caller tells other crews only of its newest maydays

## Found by
It is the journal's own.

## How it showed
With its strike team dead and no ring, a device raised 100 maydays. A minute later its own crew had them all, and a device of the next crew had 32.

The journal also said that an empty disk takes minutes to get hundreds of a device's starts.

## Cause
A caller sends its newest 16 maydays over its spare links, and no comparison runs on those (`sync/maydays.rs`). Readings carried one start of a device
in each round trip.

## Fix
A link already remembers which maydays its peer has acknowledged. Every 10 s a caller now also sends those that it has not, and the clearing of each that it
has and that is no longer open.

The starts had been mended already, by [plain items](../critical-events.md). With 300 starts and 600 ms of delay on every link, an emptied unit had
them all in 28 to 39 s, in two runs for each tier. The device itself took 59 and 60 s, so more starts would take it over a minute.

What a link has acknowledged is remembered for one session, and in the next the caller told only of its last eight clearings. A model testing from outside found that on real processes: a crew restarted
while a caller cleared 40 maydays, and its radio still listed 32. Only the crew knows what it still holds. So while the caller's own crew is out of its reach, it shows the caller each mayday that has not crossed in this
session, and the caller answers with the clearing if there is one.

## What failed
Sending only the maydays was rejected on paper. A caller told other crews of its last eight clearings, so the rest would have stayed listed there.

So was sending all of a caller's clearings in each session, as they grow with the season.

## Cost
Each open mayday crosses each such link once in a session, or once each way, which was not measured. A caller keeps the numbers whose clearings a link has not acknowledged, until its session ends.

## Test
`many_clearings::with_no_strike_team_and_no_ring_another_crew_gets_all_of_a_caller_s_maydays_and_their_clearings`, whose first half was an expected failure before.
No test times the starts.

`with_no_strike_team_and_no_ring_another_crew_gets_the_clearings_that_it_missed_in_a_restart` was one too. It now also has a long outage, and a restart of the caller.
On real processes, in one run each, the radio listed none 24 s after the restart. Without the fix it still had 22 after 70 s.
