Status: fixed

# 2009: A fix that might be 1,500 m out spared a radio 200 m from the area

## Found by
A model that tested real processes from outside: the outside case `rests/poor_fix_spares_a_radio`.

## How it showed
gpsd stated that error, and the radio reported that it was outside.

## Cause
An event had no place for an error, and the follower of gpsd read none. The TAK gateway dropped a fix with an error of over 250 m, and passed on any other as exact.

## Fix
An event takes `error_m`, which is added to the margin. The follower gives the larger of `eph` and the length of `epx` and `epy`, and the gateway gives `ce`.

## What failed
Dropping poor fixes was weighed. An earlier good one would go on sparing the radio for 60 s, and a crew under canopy would vanish from the map.

## Cost
The error stays on the radio, so nothing more is sent or saved. A preview does not know of it.

## Test
`audiences::fixes::a_fix_spares_a_radio_only_beyond_its_stated_error`, and the daemon's `a_fix_has_the_largest_error_that_gpsd_states`. They need the new field, so only the outside case ran on the old code.
