Status: fixed

# 3013: The poll of gpsd kept step with a moment that has no fix

## Found by
A model that fed a real gpsd from a mock receiver at 9,600 baud, with a second GGA sentence for a constellation that has one satellite.

## How it showed
Five to eight of ten radios had no fix for over 20 s, and one for over a minute, so that the evacuation of any area bound it.

## Cause
gpsd answers a poll with the report that it is building, which had no fix for 0.2 s of each second. The node polled once a second, and so left that moment only by drift.

## Fix
The node polls every 0.3 s until two polls running have had a fix, and then once a second.

## What failed
The first plan was to ask again soon after a poll with no fix, and go back to one a second at the first poll with one. But gpsd can also show a false fix for a moment of each second,
when the receiver has none. That plan would have searched for that moment and then kept step with it. Two polls 0.3 s apart can't both fall in it.

## Test
`interop/test_gps_polls.py`, and the daemon's `polls_keep_step_neither_with_a_moment_that_lacks_the_fix_nor_with_one_that_shows_a_false_one`, which tries 100 phases.
