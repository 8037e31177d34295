Status: fixed

# 2014: Lists of maydays were still partial 75 s after the heal

## Found by
A model that tested real processes from outside.

## How it showed
It showed in 10 of 16 storms on private links, as `behind`. They were whole at 135 s.

## Cause
A neighbour's mark that it holds maydays back ([513](513-all-clear-after-a-return.md)) outlasted its link or session by 75 s, as callers might still show as present by its word. The mark is passed on, so each further restart on the way began the 75 s again.

## Fix
Such a mark also ends once every device that it could concern has been sighted since. Those sightings have come by links that carry their own marks.

## Cost
None on the air. A mark still lasts 75 s if a device that it concerns is not heard again. With the fix, the last list on `ic` had no `behind` in any of swarm seeds 1 to 100. Seeds 5, 7, 8 and 29 had shown it before.

## Test
`roll_calls::on_the_ground::a_list_of_maydays_is_soon_whole_after_a_relay_that_held_some_back_has_restarted` fails with the new rule switched off.
