Status: partly fixed

# 124: A radio beside a team that its card did not name never connected

## Found by

A model testing from outside.

## How it showed

A radio was reassigned while off, and switched on at its new team. Or it lost its disk away from home, and its crew restarted. Its mayday reached no one, and it got no evacuation.

## Cause

A device dialled only its own team, and a crew beckons only a radio with which it has had a session.

## Fix

After 20 s with no one in reach, a device dials four other teams at a time, its own division's first (`router/search.rs`). Each round tries another crew of each team,
and gives each longer, from 2 s up to 10 s, as a slow link needs that.

It now connects, but not always within 60 s. The first round takes half a second for each team, so past about 70 teams a radio beside another division is late. One that hears only one crew
of a team may need a round for each crew.

## What failed

A crew can't call a radio that it has never heard, as only units have addresses. Dialling more teams at once would take the radio from the hellos to its own team.

## Cost

A lost radio sends four more hellos a second, of 191 B on the air, for as long as it is lost. On a network where every address answers, a device whose team is dead
becomes the guest of a distant crew.

## Test

In `guests`: `a_radio_that_was_reassigned_while_off_finds_the_team_that_it_stands_with` and `a_visitor_on_an_empty_disk_finds_the_one_crew_in_range_although_that_has_restarted`. Both fail without the fix.
`open_a_lost_radio_finds_the_last_of_many_teams_within_a_minute` shows what is left, and is expected to fail.
