Status: fixed

# 3326: Some odd fields of a fix are ignored where they should be refused

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
- A `latest_uptime_ms` before `uptime_ms` is ignored, and an `error_m` of `Infinity` counts as none. Either fix can spare a radio an order to an area.
- A mayday with no source shows an old point with the age of the call.
- `estimated: null` is refused, even in a mayday, though the other new fields take null.

## Cause
The later of the two times was taken as the latest, so reversed bounds passed for exact ones. The reader that excuses a broken sensor put `null` for every number that is not finite, in any field, and `null` means that nothing was said.
A mayday has one time, which served for its point too.

## Fix
Such a fix is kept, as it may still bind its radio, and counts as the worst that it could be. Reversed or unreadable times make its age unknown, and an unreadable error has no bound. `ignored` names reversed bounds and such an error.
To refuse the event would lose a position that lies inside the area. `estimated` takes `null`.

A mayday whose point is older than its call is marked, in the place where one with a source has that source. Its position then goes with its own age. That costs such a mayday about 14 B, by count, and any other nothing.

## Test
`a_fix_whose_bounds_are_reversed_or_whose_error_is_no_number_spares_no_one`, `sources::nor_does_a_call_that_names_no_source`, and `what_cannot_be_read_of_a_positions_worth_counts_as_the_worst` in `crates/daemon/src/http/lenient.rs`.
