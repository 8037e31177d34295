Status: fixed

# 3016: A TAK Server keeps sending a mayday's first point

## Found by
A model that tested real processes from outside.

## How it showed
A radio called for help and moved 2 km. Behind a mock of the server's repeater, users got the old point every 3 s and the new one every 5 s.

## Cause
The stock server repeats each `911 Alert` until it is cancelled. By the finder's reading, it ignores later copies of a uid that it repeats. An older version's source, read for the fix, has no such check. No real TAK Server was run.

## Fix
A [feed's](../feeds.md) emergencies have a type that no stock repeater matches.

## Test
`test_a_mayday_moves_and_is_of_no_type_that_a_server_would_pin_to_its_first_point` in `interop/test_tak_latecomers.py`, which failed before the fix.
