Status: partly fixed

# 2450: A cleared mayday was listed again on one radio

## Found by
A model that tested real processes at `10142a9f`. It was seen once, in a storm with no faults.

## How it showed
A caller's crew was moved out of its team. Two seconds later the caller joined a crew in another division, which cleared the mayday. 160 s after that, one radio of the old team listed the mayday again, in a `stale` list.

## Cause
From the storm's history and from reading, it takes two things. The radio kept the mayday unlisted, and missed its clearing. Its compaction then dropped the caller's card, so the caller seemed to have been left behind by the moved crew.

Why it missed the clearing is not proved. A clearing goes down a link whose session remembers the mayday, or towards a crew that the caller has visited (`may_hold_stray`). That rule looks for such a crew where it is now, and not in the teams that it has left.

## Fix
[2385](2385-old-division-never-hears-of-a-caller.md) keeps that card, which removes the second thing. The first remains: a node may hold such a mayday, unlisted, until its next review of strays, which comes every ten minutes.

## What failed
We could not reproduce the listing. Two replays of the storm's writes on real processes left the mayday on no node. Nor did 20 seeds of its main steps list it in virtual time, or 60 random histories of calls, moves and clearings.

Of 182 further random histories, two left a cleared mayday in some node's memory for over a minute, unlisted. Both had restarts. We wrote a fix that adds each team that `has_ever_commanded` the caller's crews to `may_hold_stray`. Three directed tests passed without it, so it was left out. It was not tried on those two histories.

## Cost
Nothing beyond that of 2385.

## Test
None shows it. `maydays::moved_crews::a_clearing_reaches_the_team_that_its_callers_crew_has_left` moves the caller's crew, and then the caller, with and without restarts of the old team's relays. It passes with no fix.
