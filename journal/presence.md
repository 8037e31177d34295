# Counting once, and presence

## Counting once

A sum that arrives from a child can't be corrected for a mover afterwards. So every ancestor keeps a row for each device,
the card's version says which crew it is in, and totals come from the rows. That is 40,000 rows at `ic`.

The rows' readings at `ic` lag by 12 s or more, as the uplink takes that long to sweep a division. `ic` therefore uses the
division's own summary for readings, but only while its roster digest equals the one from `ic`'s rows. We expected that to
hold nearly always. In `division.toml` the summary's age has a median of 1.2 to 1.5 s but a p99 of 17 to 18 s, so it falls
back on the rows more than 1% of the time. It is now corrected by the differing rows: see [readings.md](readings.md).

## Presence

A flag for each device would make a team behind a ridge 50 changes. Instead each crew lists whom it hears, and each node
knows the set of units in reach. A device is present if a crew in reach lists it.

That was exact and broke promise 10: 89 violations in `faults.toml`, and 6 in `division.toml`. At a move the old crew drops
the device before the new one lists it, and at a detour the reach has a hole for several seconds. The device had a path
throughout. The promise allows 60 s to show absence, so presence lingers, and links are declared dead after
10 s instead of 14 to leave room for failures in a row.

Lingering made every brief false sighting last, which exposed three races.

| race | cure |
| --- | --- |
| a team returns, and its crews count as in reach before their lists are current | a child withholds units until those lists are acknowledged, and echoes its upstream's count of outages |
| a mover's card arrives before its new crew's list | the card carries the list while that is unacknowledged |
| after a pause, a node believes its parent's old echo of its own subtree | a parent leaves the child's side out of what it tells it |

A fourth made `faults.toml` fail one real run in two. A device died at the moment that its team's cut healed. Its crew listed
it for 10 s more, so `ic` showed it although no path to it had existed. Having every returning subtree confirm itself
afresh would be exact, but would rewrite every crew's list after any restart above it. Instead the observer waits: a device
that had lapsed counts again once it sends an event, or after 14 s.

With that in, the linger went from 22 s to 32 s, as faults in a row had left gaps of 23 s. The budget is then 10 s to lose
the device, 11 s to lose its crew just before it reports that, and 32. `faults.toml` went from failing 4 of 13 simulated
seeds to none of 100, together with the ordering of streams in [incarnations.md](incarnations.md). Longer chains of faults
can still break the promise either way.
