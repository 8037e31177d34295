Status: fixed

# 1001: A unit that has yet to arrive blocks every all-clear

## Found by
A test from outside, on real processes.

## How it showed
Tomorrow's strike team was added, with no crews. Every wait for an evacuation of the incident then exited 3, and the maydays were `partial`.

## Cause
Any unit out of reach was taken to be able to hide a newcomer. That was true while every unit had a crew.

## Fix
A unit with no crew hides no one. For a read of the whole incident, nor does an added unit that has no one on the roster and has not been seen to run, as whoever walks there is named anyway. That needs every post in reach, as the other may have enrolled someone.

## What failed
To excuse an unstarted crew for any target was weighed and ruled out. Its relay may be running behind a ridge, with a newcomer from outside that target.

## Test
`units::tomorrows_units_do_not_hold_up_an_all_clear`. It was written with the fix, and not run without it.
