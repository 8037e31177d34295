Status: fixed

# 2768: An emergency that repeats a fix without its error lets an area's evacuation spare the caller

## Found by
A model testing the fix of 2760 from outside, on real processes. `b305e18f` has it too.

## How it showed
A handset's fixes were 500 m from an area, with a `ce` of 999. Its alert repeated that point with no `ce`. An evacuation of the area listed the caller as `outside`. So it did when the alert had that `ce`, and said that it was placed by hand. It lasts until the next fix.

## Cause
The mayday takes only the alert's own error, and a point placed by hand has none. The node then takes the point for exact.

## Fix
An alert's point is never taken as measured, so it can't replace a fix or spare the radio. [The design](../fixes.md) has the rest.

## Test
`test_an_emergency_that_repeats_a_fix_keeps_the_error_of_that` in `interop/test_tak_fix_quality.py` was the expected failure. `crates/crdt/tests/course.rs` tests the rule.
