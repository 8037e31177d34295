Status: open

# Swarm seed 25068 once applied a reassignment twice

## Found by
The swarm. It is the journal's own K9.

## How it showed
Once, on code from before `5b1de7a`, in the simulator.

## Cause
Not known. That run's history and its exact code were not kept.

## Fix
None. The seed does not show it on any commit that has been tried.

## What failed
It passed at `5b1de7a` and `1284daf`, as did 260 other draws of its scenario. It passed again at `386161c`, with seeds 25001 to 25150.

## Cost
None.

## Test
There is no test that fails, as nothing is known to show it. The checker forbids a second `applied` in every seed, and the model in every state.
