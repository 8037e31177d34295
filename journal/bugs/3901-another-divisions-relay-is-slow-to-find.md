Status: open

# 3901: A relay of another division is slow to find, and none is sought on a net

## Found by
A second reader, from the manual. [The promises](../../docs/promises.md) count any relay in range as a path, which starts their 60 s.

## How it showed
By count, and not by a run: a cut-off unit hails the relays in turn, with other divisions' last, so at full size it can take minutes to reach the only one in range.
Between two tiers that a net joins, it does not search at all.

## Cause
A private link has no broadcast, so each relay needs a hail of its own. It is [124](124-radio-beside-an-unknown-team.md) again, for units.

## Fix
None yet. A repeater is hailed first, so it is found in seconds at any size.

## Test
`links`: `open_a_crew_on_a_teams_net_finds_another_teams_relay_in_range`. That of 124 shows the slow search, in a radio.
