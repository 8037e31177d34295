Status: fixed

# 1006: A read of a name that two units have picks one

## Found by
A test from outside, on real processes.

## How it showed
Both posts had added a unit of one name. Its maydays were "none", while one was open in the other unit.

## Cause
Only writes were refused for such a name.

## Fix
A read is refused too, and the refusal gives both codes.

## Test
`units::conflicts::two_units_of_one_name_both_stand_and_an_order_to_that_name_awaits_both`.
