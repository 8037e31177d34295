Status: fixed

# 2226: A crew-mate with undated fixes never moved on other radios

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
`nearest` said 0 m where the truth was 1,112 m.

## Cause
Any dated fix beat an undated one, as a restarted crew may know less than the radio.

## Fix
An undated fix at another point wins while that mate is present. A dated position from the mate's own mayday can still beat it.

## Cost
None.

## Test
`nearest::a_crew_mate_whose_fixes_have_no_age_still_moves` failed without the fix.
