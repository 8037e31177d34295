Status: fixed

# 3242: The history does not say which other teams a crew can hear

## Found by
Swarm seed 120000075, with `--nets`, at `431e3c65`.

## How it showed
Radios showed as present though their team's relay had been dead for over 60 s.

## Cause
The bench. A `share_channel` step had put another team's net on their crews' channel, and that team served them. The fix of 2113 recorded this only for devices.

## Fix
`overhears` is recorded for crews too, and the checker lets news cross there. It is still no path, so it sets no deadline.

## Test
The checker's `a_team_on_a_shared_channel_may_carry_a_crews_news_only_while_it_is_there`, and the scenario crate's `a_crew_overhears_the_teams_on_its_channel_that_are_on_its_side_of_a_ridge`. Presence is still wrong a minute after the sharing ends, or if that team is cut off too.
