Status: open

# 2409: A cut-off issuer's evacuation misses a newcomer to a crew that is then moved

## Found by
A model testing from outside, on real processes. The build from before 2015's fix has it too.

## How it showed
While `d1` was cut off, `ic` enrolled a radio in one of its crews, and `d1` evacuated itself. Eight seconds later `ic` moved that crew to `d2`. After the heal the newcomer had no order and was on no list, and `--wait` exited 0, in 5 of 5 runs, some with `ic` as the issuer. An added crew was missed in 1 of 2, and so was a radio that the deputy had reassigned.

## Cause
By reading: `evacuees_among` takes only the radios that are listed at the instant of the move, and the enrolment may arrive after it.

## Fix
None yet.

## Test
`open_a_cut_off_issuers_evacuation_follows_a_newcomer_whose_crew_is_then_moved`.
