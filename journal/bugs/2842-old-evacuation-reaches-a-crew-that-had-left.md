Status: fixed

# 2842: An old evacuation reaches a crew that its issuer knew had left

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A crew was moved from `d1` to `d2`, and `d1` then evacuated itself. `ic` restarted. While `d1` was cut off, the crew changed teams twice within `d2`. After the heal its radio showed the old order as `applied`, in all of four runs.

## Cause
An issuer that has missed a move can't rule out that the crew was back meanwhile, so it drops the time of the departure. The restarted post has no time either, and the order follows.

## Fix
The order signs the [departures](../departures.md) that its issuer knew, so no time is needed to spare that crew.

## Test
`roll_calls::departures::an_old_evacuation_spares_a_crew_that_had_left_before_it`, which failed before the fix.
