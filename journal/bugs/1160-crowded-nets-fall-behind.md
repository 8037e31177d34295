Status: open

# 1160: A crowded or slow net falls behind, and may not catch up

## Found by
`echelon sim --nets --swarm`, and runs that changed one factor at a time. [The swarm on nets](../net-swarm.md) has the figures.

## How it showed
With crews of 20, at 9.6 kbps, or with a key-up of 150 ms, and no fault at all, some devices showed a teammate's mayday at an old position, or had an old roster, after 60 quiet seconds.
In the swarm some runs had not converged after 300, and `ic` lacked critical events. Where a move took minutes to arrive, a roll call named a device that had left its target.

## Cause
Two causes were found and mended: records that few stations lacked waited behind broadcasts for ever, and a crew that moved at once jammed its new net's door.
The rest is not traced. Seeds 19, 39, 47 and 80 of `--nets` were wrong both before and after those fixes.

## Fix
None yet. `init` refuses a net whose round is over 5 s, and the manual advises 1.5 s.

## Test
`open_deadlines::open_a_crowded_net_keeps_its_teams_maydays_current`. The roll call that names a leaver has no test of its own.
