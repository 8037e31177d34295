Status: fixed

# 154: With two detours, a crew's summary of its own team was frozen

## Found by
A model testing from outside, on real processes.

## How it showed
A team's relay lost its links to its division and to its crew, and both went through the next team. The crew and its radios showed the team's summary from before, with a true age, for as long as that lasted.

## Cause
The fix of 119 has the unit where two ways meet work out the bypassed unit's summary. Only an ancestor has the rows for that. Here the ways met at the next team, and the division saw both on one side and sent nothing.
The mirror case failed too: a crew on a detour, whose radio went through its team.

## Fix
An advert names the units whose summaries its sender needs and does not get unasked. Each node passes that towards the unit, up or down, until the unit or an ancestor that hears it from below can answer (`router/summaries.rs`).

## What failed
Sending every summary up a detour was ruled out on paper. With a dead division that is six more summaries for each team, which no one needs.

## Cost
Wire 5's advert is one byte longer. A summary that has been asked for crosses each link on its way every 4 s.

## Test
`guests::picture::a_summary_stays_fresh_wherever_the_detours_meet` failed without the fix.
