Status: open

# 423: A roll call lists as `left` a device that was never a target

## Found by
The swarm, in 1,500 fresh seeds at `b2ef426`. It has not been shown on real processes.

## How it showed
In seed 401325, `ic`'s roll call of a strike team's notice to one crew had a device of another team as `left`, in four reads.

## Cause
Not traced.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
None yet.
