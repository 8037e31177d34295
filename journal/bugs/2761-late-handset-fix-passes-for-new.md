Status: fixed

# 2761: A handset's fix that was up to 10 s old passed for new

## Found by
A model testing `b305e18f` from outside, on real processes.

## How it showed
An engine drove at 30 m/s, and its fixes said that they were 9 s old. The radio gave them no age, and took an area's evacuation only 154 m inside it. With prompt fixes, it did so 116 m outside.

## Cause
The gateway refused a fix of over 10 s, and dated any other by its arrival.

## Fix
It dates a fix by its `start`, on the clock that it keeps for that handset. The node drops a position that is older than its last, so none is dated before the one that came ahead of it.

## Cost
A handset whose clock is up to 10 s slow gives fixes that look that much older. The point of a new mayday is still dated by its saving, as every critical event is.

## Test
`test_a_fix_is_as_old_as_its_start` and `test_so_is_one_that_was_held_up` in `interop/test_tak_fix_quality.py`.
