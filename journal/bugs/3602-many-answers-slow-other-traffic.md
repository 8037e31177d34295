Status: open

# 3602: A crowd's answers are slow on nets, and hold up other traffic

## Found by
The timing of [who is safe](../who-is-safe.md), in the simulator, with one run of each.

## How it showed
On nets, 200 answers took 10.8 s at p99 against a goal of 6, and the slowest of 20 maydays took 5.8 s against 2.4 with no answers.
On links, 2,000 people who said `unable` and then `safe` took 38 s, and other critical events 39 s.

## Fix
None has landed.

## Test
None.
