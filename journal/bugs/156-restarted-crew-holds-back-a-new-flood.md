Status: fixed

# 156: A restarted crew kept a new flood of maydays from its radios

## Found by
Seed 19 of the swarm, once a longer advert had changed its draws.

## How it showed
A radio raised over a hundred maydays just after another crew of its team had restarted. That crew's link to a radio stood nearly idle for about 27 s, and a mayday reached the radio a second late.

## Cause
A node that is still fetching its roster leaves a flood to later comparisons, as those below mostly have it. They can't have one that was raised after the node went down.

## Fix
A mayday that was raised since 10 s before the node's start is passed on at once.

## Test
`swarm::the_first_seeds_show_no_fault` failed without the fix. It has no test of its own, and was not run on real processes.
