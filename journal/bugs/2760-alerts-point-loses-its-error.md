Status: fixed

# 2760: An emergency's point lost its stated error, so an area's evacuation spared the caller

## Found by
A model testing `b305e18f` from outside, on real processes.

## How it showed
A handset called 1 km from an area, with a `ce` of 5000. An evacuation of the area listed it as `outside`, on a whole roll call. With no call, it was bound.

## Cause
An alert had no field for its error, so the node took its point for exact. So did the new point of a repeated alert.

## Fix
The alert keeps its error, and both writes pass it on.

## Test
`test_an_emergency_s_point_keeps_its_error` and `test_so_does_the_new_point_of_a_repeat` in `interop/test_tak_fix_quality.py`.
