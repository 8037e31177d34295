Status: open

# 2409: A cut-off issuer's evacuation misses a newcomer to a crew that is then moved

## Found by
A model testing from outside, on real processes. The build from before 2015's fix has it too.

## How it showed
While `d1` was cut off, `ic` enrolled a radio in one of its crews, and `d1` evacuated itself. Eight seconds later `ic` moved that crew to `d2`. After the heal the newcomer had no order and was on no list, and `--wait` exited 0, in 2 of 2 runs. An added crew was missed in 1 of 2.

## Cause
By reading: `evacuees_among` takes only the radios that are listed at the instant of the move, and the enrolment may arrive after it.

## Fix
None yet.

## Test
TEST2409
