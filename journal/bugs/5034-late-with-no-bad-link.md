Status: open

# 5034: Some random scenarios are late with no bad link

## Found by
The swarm.

## How it showed
In seed [110001070](5034-110001070.toml), a radio lacked a message to its team after 60 s with a path. [4063](4063-five-wrong-seeds-on-links.md) lists five more seeds, in which a list, a status or a release was late.

## Cause
Not traced.

## Fix
None yet.

## Test
`open_bugs::scenarios::open_a_message_reaches_a_whole_team_in_a_minute_on_sound_links` has the first.
