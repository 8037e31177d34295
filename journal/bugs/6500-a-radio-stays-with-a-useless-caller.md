Status: open

# 6500: A radio stays with a caller that is of no use to it, though it has a path

## Found by
A model that tested real processes at `32c7234d`, over emulated KISS modems that lost 30%.

## How it showed
In each case another way worked both ways, and the same radio was served in seconds when its bad link was cut outright.

| case | result |
| --- | --- |
| Its repeater has lost its uplink. An aircraft that reaches `ic` comes over, or a mate that hears the relay | no evacuation and no mayday in 180 s |
| Its relay no longer hears it, in a crew of ten at 3.5 kbps | neither in 240 s |
| It hears a repeater that does not hear it | neither in 180 s |
| It leaves the standby's range while that serves the crew | the evacuation crosses by huddle, but `ic` lacks its receipt and its `unable` after 150 s |
| It and its relay lose 93% of each other's frames | up to 111 s for either |

## Cause
From reading, in `crates/turns/src/access`. Any frame of a head, a standby or a repeater counts as service, and resets the search for a mate (`hear_straight`).

- A cut-off repeater goes on calling the stations that it has, and they follow no other until it has been silent for 6 s (`hear_beside_repeater`).
- The fix of [3924](3924-a-radio-that-is-not-heard-gets-no-help.md) is off while a net is crowded, which a slow one always is (`set_linked`). It also misses a repeater's frames (`is_of_no_help`).
- No frame with `is_lost` counts as a mate's, and every child of a standby sets that bit.

## Fix
None yet. Keep one state, from evidence: whether what this radio sent was lately acknowledged by a caller that leads to a post. Without that it should try every other way at once.

## Test
Five in `open_bugs::reach`. Each kept its deadline with the bad link cut outright, or the steps in the other order. The simulator has no one-way link to a repeater, so the third case has none of its own.
