Status: fixed

# 4042: A mate with over four maydays to hand in polled without rest

## Found by
A scenario that was meant for bug 3780: a crew with no relay raises 50 events, and then a repeater comes. The simulator stopped in 11 of 40 seeds, as a node's next timeout stayed in the past.

## Cause
A mate offered each mayday to its link at every poll. An offer wakes the link even when that has no room, and so asked for another poll at once. On a real radio that would take a whole core until the next turn. Nothing was lost.

## Fix
It offers only as many as there is room for. The first 24 of those seeds then ran to their end, and three were late.

## Test
`crew_mates`: `a_mate_hands_in_more_maydays_than_its_link_has_room_for_at_once`.
