Status: fixed

# 274: After an upgrade from 0.2.0, a cleared mayday opened again for ten minutes if `ic` started late

## Found by
A model testing from outside, on real processes. The fix of 204 made it.

## How it showed
A crew had cleared a mayday under 0.2.0, and `ic` was upgraded 30 s after the rest. The caller moved to another division, whose units listed the mayday for 565 s.

## Cause
The issuer makes an old clearing final only once it has heard every unit above it. It tried when it was first ready, and then only every 600 s.

## Fix
It tries at every tick until it has heard them all.

## What failed
Nothing.

## Cost
None that was measured.

## Test
`old_clearings::an_old_clearing_is_made_final_as_soon_as_its_issuer_has_heard_a_late_ic`.
