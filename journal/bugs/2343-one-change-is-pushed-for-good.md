Status: open

# 2343: Two ends may push one change to the tree for good

## Found by
A model that read the journal. It is the rest of [1390](1390-round-never-ends.md).

## How it showed
It has not been reproduced. The twelve orderings in that file do not show it.

## Cause
It is not known.

## Fix
None yet.

## What failed
Nothing more was tried.

## Cost
None.

## Test
None that fails.
