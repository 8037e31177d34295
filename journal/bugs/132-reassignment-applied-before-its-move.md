Status: fixed

# 132: A reassignment was in the inbox one sync before the radio had moved

## Found by
Seed 94 of the swarm, once the fix of 127 had changed its timing.

## How it showed
Two reassignments entered a radio's inbox as `applied`, and its status a millisecond later gave the crew from before them.

## Cause
A move waits while another reassignment that the radio holds has yet to enter. If that one could not enter, the move was made all the same, but in the next batch.

## Fix
A batch that enters a reassignment weighs the moves once more at its end, so the entries and the move share a sync.

## What failed
Nothing else was tried.

## Cost
None was measured. It saves a sync.

## Test
`swarm::the_first_seeds_show_no_fault` failed at seed 94 without the fix. That scenario is kept in `scenarios/once-failed`.
