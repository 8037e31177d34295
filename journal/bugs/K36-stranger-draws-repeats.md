Status: open

# K36: A stranger's packet draws many in answer

## Found by
It is the journal's own.

## How it showed
One packet of 24 B that looked like a frame made a crew send 495 B to its address, not counting headers.

## Cause
An answer outside any session is repeated unasked for 20 s (`link/src/retry.rs`), so that a restart is noticed across a link that loses nearly
everything. A node that has restarted has no key for its neighbours' frames, so it can't tell them from a stranger's.

## Fix
None yet. Each packet that asks could earn two repeats and no more.

## What failed
We tried a limit of two repeats for each answer. It closed the bug, and the `bad_links` and `presence` suites passed. It is not in, because it changes
what honest nodes send after a restart, and its effect on the swarm's rate of lateness on bad links has not been measured. The link's
`a_reset_is_repeated_unasked_only_as_often_as_the_loss_calls_for` was not run with it, and requires over 100 repeats on a lossy link.

## Cost
None, as nothing has changed.

## Test
`open_bounds::open_a_stranger_s_packet_draws_at_most_three_times_its_bytes` is expected to fail.
