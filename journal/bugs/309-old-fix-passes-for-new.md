Status: fixed

# 309: An old fix passes for new

## Found by
A model testing from outside.

## How it showed
A backlog that came in two pieces, a fix of 20 minutes ago inside a 911, and a stale report whose dates had no zone all became
fresh positions.

## Cause
Two late events half a second apart counted as a clock that was set back. An alert was judged before the report that it came in. A
date with no zone was not read.

## Fix
Late events that come faster than a clock runs, or go on from the last prompt one, must keep their distance for 30 s. The report
is judged first. A date with no zone is UTC.

## What failed
Asking 30 s of every slow clock would keep a handset off the map for no reason. So a backlog that trickles at exactly a clock's
pace, from a handset that the gateway has never heard, still can't be told from one.

## Cost
A clock that is set back by less than the handset's silence costs 30 s of reports.

## Test
`test_an_old_fix_is_old_in_an_emergency_and_with_no_zone` in `interop/test_tak_places.py`, and
`a_backlog_is_old_however_it_trickles_and_a_date_in_the_future_blocks_nothing` in `crates/tak`.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. The TAK gateway takes old fixes for new if a handset that it has never heard sends them at a clock's pace.
The gateway can't tell that from a slow clock, so such a fix should have an unknown age. It now has, and the handset is told to set whichever clock is wrong. So has a fix that has kept its distance for 30 s after prompt ones.
Only a time that goes back from a prompt one proves that a clock was set. `test_fixes_that_keep_their_distance_behind_the_clock_have_no_age` covers it.

If the radio's own clock is behind by more than the delay, such fixes are byte for byte those of a prompt handset. To doubt them would take the age from every position of a radio that has no clock.
