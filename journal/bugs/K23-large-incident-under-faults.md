Status: open

# K23: Old positions and missing pictures with 41,000 devices under faults

## Found by
It is the journal's own.

## How it showed
In [one run across machines](../hosts.md#open), positions at `ic` were 202 s old at p99, and 1,669 of 41,320 returns never had their picture. One
division took 66 MiB, against 32.

## Cause
Not traced. The guess is that divisions which carry others' teams spend their uplinks on repair.

## Fix
None yet.

## What failed
That run has not been repeated on today's code, at any size. A simulation of `3x40x5x10` with dead divisions was stopped before its first fault, as a busy machine played 18 s of load in 132 s. We don't know whether it still shows.

## Cost
None, as nothing has changed.

## Test
None. It has shown only with tens of thousands of nodes, which no quick test can run, and with no cause there is no smaller fault to set up.
[K30](K30-absent-on-a-long-detour.md) shows devices missing on a long detour, and may be a part of it.
