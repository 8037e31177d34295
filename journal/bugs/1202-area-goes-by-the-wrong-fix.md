Status: fixed

# 1202: A device inside an area said that it was outside

## Found by
A model testing from outside, on real processes.

## How it showed
A fix inside the area was followed by one from 8 s earlier, outside it. In another run a fix outside was followed by one inside, of unknown age. Neither device showed the evacuation.

## Cause
Areas and an event's `uptime_ms` ([711](711-sleep-makes-an-old-fix-new.md)) were built side by side. Each took for granted that a device's fixes come in order, and with a time.

## Fix
A position that was measured before the last is left out, and the reply says so. One of unknown age voids the last, so the device is bound until it has a dated fix.

## Test
`audiences::a_fix_of_unknown_age_binds_and_an_older_fix_spares_no_one`.
