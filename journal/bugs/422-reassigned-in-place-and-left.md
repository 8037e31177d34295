Status: open

# 422: A device that is reassigned to its own crew is listed as `left`

## Found by
The swarm, in 1,500 fresh seeds at `b2ef426`. It has not been shown on real processes.

## How it showed
In seed 400679 a crew reassigned itself to itself, while four devices had full disks and `ic` gave a rival order that expired in 5 s. The crew's roll call
ended with one device as `left`, where the checker wanted it applied.

## Cause
Not traced. Since [405](405-earlier-reassignment-wins.md), a device that finds a reassignment overruled is `left`. The checker may be the one that is wrong.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
None yet.
