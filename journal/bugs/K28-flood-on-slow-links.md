Status: open

# K28: A flood of critical events is late on slow half-duplex links

## Found by
The swarm; it is the journal's own.

## How it showed
Seeds 44112, 62457 and 708480 were late. On half-duplex 9.6 kbps, a device that saves 250 critical events and then moves every 5 s had some of them
late at `ic` in 20 runs of 20.

## Cause
Not traced further than [before](../bulk.md#what-is-left). Repeats of commands coming down take air from a flood going up. Events also cross again
after a move, which earns no extension.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_a_flood_from_a_device_that_keeps_moving_crosses_slow_links_in_time` is expected to fail.

Seed 400712, one of 1,500 at `b2ef426`, had a team-mate's maydays late with no bad link. We have not traced whether it belongs here.
