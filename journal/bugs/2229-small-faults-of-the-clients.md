Status: fixed

# 2229: Six small faults of the command line and the gateway

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
- `maydays` on a single resource said that none was open, with no unit.
- `messages` never said STALE.
- `order --wait applied` took "applied" for the order's words.
- The feed named only three targets of a list.
- The feed and a radio sent one order under one `messageId`.
- A released radio's handset got evacuations that it could not answer.

## Cause
Each is a place that a later feature did not reach.

## Fix
Each now does as the manual says.

## Cost
None.

## Test
We have no tests of our own for these. The tester's five scripts failed on the release and are right now. The third has no script, and was not run.
