Status: open

# 5032: A flood of critical events is late on slow links

## Found by
Swarm seed [110000512](5032-110000512.toml).

## How it showed
285 critical events took up to 124 s. At `32c7234d`, 172 missed their deadline.

## Cause
Repeats and handshakes waste the link's air. It may be one with [K28](K28-flood-on-slow-links.md).

## Fix
None yet.

## Test
`open_bugs::scenarios::open_a_flood_of_critical_events_crosses_slow_links_in_time`.
