Status: fixed

# 227: A salvage made a team-mate's mayday an event of the node's own

## Found by
A model testing from outside, on real processes, and one that followed a second reader's lead in virtual time.

## How it showed
After any salvage, a radio's feed of events had the open mayday of a caller in another crew, and its disk had a track for that caller. The same would hold on a crew.

## Cause
The fix of 203 makes a lost critical event again from its mayday's row. But a node holds the maydays of its whole strike team, and the events only of those below it.

## Fix
The event is made again only if the caller is the node itself or is below it, by its card on that disk.

The lead itself was that a salvage of the log can bring back the row of a mayday that a radio dropped when its caller left. It can, and that is what an old disk has too.
The row is not listed while its caller is away, and the clearing reaches the radio ahead of the caller's return. That needed no fix, and has a test.

## Cost
None.

## Test
`a_salvage_makes_no_event_of_a_team_mate_s_mayday` and `a_revived_row_does_not_open_the_cleared_mayday_of_a_caller_who_has_left`, in `crates/sim/tests/salvage/`.
