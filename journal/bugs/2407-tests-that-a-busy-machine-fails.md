Status: fixed

# 2407: Two tests failed on a busy machine

## Found by
A run of all the tests at a load of over 200, on 32 cores.

## How it showed
A test of random histories of maydays failed, and passed alone with the same program. The test of `up --nets` got no answer from a node in 20 s.

## Cause
The first runs in virtual time, so only its guard against hangs could differ: that allowed each seed 60 s of real time. We did not see its message. The second runs in real time, but its file had the name of a simulation, so it ran among those, at the lowest priority.

## Fix
The guard leaves out the time for which the seed's thread waited for a core. The other test's file has a name of its own, so it runs with the other tests of real processes.

## What failed
A third test failed in that run: the drill in which both posts change the tree kept every promise, but had not replaced its relay in time for the last step. It passed on a quieter machine, and is unchanged.

## Cost
None.

## Test
The same ones.
