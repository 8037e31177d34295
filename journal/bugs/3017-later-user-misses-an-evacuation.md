Status: fixed

# 3017: A later user of an agency's server never gets a standing evacuation

## Found by
A model that tested real processes from outside.

## How it showed
`ic` fed `taky`, and evacuated everyone. A user who connected 3 s later had no word of it in 130 s.

## Cause
Each chat went out once for each connection of the feed, and a server keeps no chat. So a user who was away also missed an order's end, a mayday's clearing, a doubt and `CUT OFF`.

## Fix
The feed [repeats](../feeds.md) all of these each minute, under the same ids.

## Test
`test_a_user_who_was_away_learns_what_stands_and_what_has_ended` in `interop/test_tak_latecomers.py`, which failed before the fix.
