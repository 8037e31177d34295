Status: fixed

# 712: A drone's track is taken for its pilot's position

## Found by
A model testing from outside.

## How it showed
An app sent its drone's track before its own report. The drone's point became the radio's position, and the pilot was told that another handset gives it.

## Cause
There were two. Any friendly track with a team counted as a simple tracker's report of itself. And when the app's own report overruled that name, the position stayed with the old name for 200 s, as its connection had not ended.

## Fix
An unmanned aircraft's type (`a-*-A-*-F-Q` or `a-*-A-*-H-Q`) never names a handset, whatever details it has. When a better name overrules a connection's first, the position that the connection gave goes to the new name at once.

## What failed
Two narrower fixes were ruled out on paper. The handover alone leaves the drone's point at command until the pilot's next report, which is up to 3 minutes for one who stands still. Refusing all aircraft would shut out a helicopter's own tracker, which the docs allow.

## Cost
A drone that carries a radio of its own must give its position by the API, or under another type. Its track is refused in chat.

## Test
`test_a_drone_is_never_its_pilot` and `test_an_app_takes_the_position_from_a_tracker_that_came_first_on_its_connection`, in `interop/test_tak_points.py`. Both fail on `ab17874`.
