Status: fixed

# 276: A relay's salvage ranked a radio's last start first

## Found by
A model testing from outside, on real processes.

## How it showed
Behind a ridge, a radio restarted, walked 3.5 km, and died. The crew's row of that start was damaged. Everyone then showed the position from before the restart.

## Cause
A salvage gave a rank back only to the node's own starts. Another device's stayed at 0, below all its others.

## Fix
Such a start is ranked above each start of its device whose last event in the history is over 5 s older than its own (`disk/rebuilding.rs`). A start with no dated telemetry there is left to the neighbours, as before.

## What failed
Going by the order of the history was ruled out on paper. After an outage, a backlog brings a device's starts in any order, and a rank that is too high can't be lowered.

## Cost
A salvage holds one time for each start in the history.

## Test
`a_relay_ranks_a_start_whose_track_is_lost_after_those_that_it_had_heard_before`, in `crates/sim/tests/salvage/`.
