Status: fixed

# 129: A lost radio stayed with the first crew that answered, though it led nowhere

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A radio had lost its team. It heard a crew that was cut off, and a crew of another team that reached `ic`. Its mayday had not reached `ic` after 120 s, in 3 runs of 3.
Without the cut-off crew in range, it arrived. `5f514d1` is wrong too, so the fix of 124 was incomplete.

## Cause
The search in `router/hosts.rs` ended once any crew was heard.

## Fix
The search goes on until a host leads to `ic`. A radio that has a host keeps a further crew only if that leads to another root. Without that rule, a lost radio on a network where
every address answers would gather a session with every crew for as long as `ic` is dead.

## What failed
Two earlier tries in the simulator did not show it, as a radio there heard the crews of only one team. `Cluster::bring_in_range` now gives it any other crew too.

## Cost
A guest whose host does not reach `ic` sends the search's four hellos a second, of 191 B on the air, until it has one that does.

## Test
`guests::a_lost_radio_searches_on_past_a_crew_that_is_cut_off` failed without the fix. `a_lost_radio_that_hears_every_team_while_ic_is_dead_keeps_few_of_them` guards the bound.

On real processes the mayday had not come in 60 s before the fix, and came in 33 s after it.
