Status: open

# 129: A lost radio stays with the first crew that answers, though it leads nowhere

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A radio had lost its team. It heard a crew that was cut off, and a crew of another team that reached `ic`. Its mayday had not reached `ic` after 120 s, in 3 runs of 3.
Without the cut-off crew in range, it arrived. `5f514d1` is wrong too, so the fix of 124 is incomplete.

## Cause
The search in `router/hosts.rs` ends once any crew is heard. That comes from reading.

## Fix
None has been tried yet. The search should go on until a host's chain reaches `ic`.

## Test
It has none yet. Two tries in the simulator did not show it, as a radio there hears the crews of only one other team.
