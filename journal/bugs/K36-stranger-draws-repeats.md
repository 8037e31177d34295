Status: fixed

# K36: A stranger's packet draws many in answer

## Found by
It is the journal's own.

## How it showed
One packet of 24 B that looked like a frame made a crew send 495 B to its address, not counting headers.

## Cause
An answer outside any session is repeated unasked for 20 s (`link/src/retry.rs`), so that a restart is noticed across a link that loses nearly
everything. A node that has restarted has no key for its neighbours' frames, so it can't tell them from a stranger's.

## Fix
An address at which no neighbour has been heard earns three times the bytes that come from it, as in QUIC, and answers stop when that is spent. It holds
for welcomes too, which a recorded hello drew in the same way. An address at which a neighbour was last heard has no limit, and its next frame ends the repeats.

## What failed
A limit of two repeats for each answer also closed the bug. We left it out, as it would make a restart far slower to be noticed on a link that loses nearly
everything. There the neighbour probes every 40 ms, so counting bytes leaves most of the repeats.

## Cost
A restarted crew sends about ten welcomes for each hello that gets through, where it sent over a hundred on a lossy link. The swarm's gate for bad links
still passes. We did not measure the rate of lateness more closely.

## Test
The two in `strangers`. The first was an expected failure before. `a_reset_is_repeated_unasked_only_as_often_as_the_loss_calls_for` required the bug: over 100 repeats for two
short packets from an unknown address. It keeps its limits, and now sends full frames.
