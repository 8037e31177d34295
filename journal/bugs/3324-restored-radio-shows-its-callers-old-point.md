Status: fixed

# 3324: A radio on an old disk draws its own handset's mayday at an old point

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
A caller moved and fell silent, and the radio was then started on a copy of its disk from before that. For the 60 s that were watched it gave the old point as `last_position`. Its units and team-mates kept the last one. The source's next position put it right.

## Cause
This is from reading. `spread_location` never sends a position down to the side that has its radio. A radio gets its own track back, but a source's position is in no track.

## Fix
A unit sends the positions of a side's own sources to that side once, when it attaches. A unit that learns one from above passes it down to the radio.

## Test
`sources::a_radio_on_an_old_disk_learns_where_its_caller_was_last`, which failed before the fix.
