Status: fixed

# 171: A radio that hears two parts of the incident gets its cut-off team's evacuation after 60 s

## Found by
A model testing from outside, on real processes, in 2 runs of 6. The second cause was found while fixing the first.

## How it showed
`d3` was cut off. Its radios lost their own team, and heard a crew of `d3`'s other team and the crews of `d1` and `d2`. Some had their team's evacuation after 63 to 65 s.

## Cause
A radio waits 10 s before it sends up into a second part. Its new link to that part's crew was not watched meanwhile, so it lapsed, and the wait began again.

A radio also sent each question about an order to the neighbour with the highest root, though only the other could reach the issuer. No answer came.

## Fix
The link to such a host is watched from the start of the wait (`router/islands.rs`). A question passes over a neighbour that says it can't reach the issuer (`way_to`, in `sync/missing.rs`).

## What failed
With the first change alone, over a quarter of 120 simulated radios still took 57 to 67 s. With both, the slowest took 35 s.

The first version also passed over a neighbour that had yet to say what it reaches. That changed one question in the scenario of seed 33312, which then ran late,
as it does for about a third of all seeds ([K25](K25-slow-catching-up.md)): 19 of 60 without that version, and 20 with it. This bug does not need it, so it is out.

## Cost
A few probes on that link in those 10 s.

## Test
`radios_that_hear_other_divisions_too_get_their_cut_off_teams_order_in_time`, which failed before the fix, and with only its first half.
