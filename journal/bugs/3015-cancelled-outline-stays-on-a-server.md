Status: fixed

# 3015: A cancelled evacuation's outline stays on an agency's server

## Found by
A model that tested real processes from outside.

## How it showed
`ic` fed `taky`, evacuated an area and cancelled that. A user who connected 5 s later got the red outline with a day left, and no word of its end.

## Cause
The end was one deletion. `taky` ignores deletions, and hands out its last copy of a shape until that is stale.

## Fix
The feed first replaces the shape with one that can't be seen and is stale in a minute. It also [repeats](../feeds.md) the deletion.

## Test
`test_a_cancelled_outline_is_not_handed_to_a_later_user` in `interop/test_tak_latecomers.py`, which failed before the fix.
