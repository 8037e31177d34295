Status: open

# 2824: A reassignment that named a voided radio loses that name

## Found by
The model that fixed bug 2820, by reading. It has been shown only in the simulator.

## How it showed
A stolen `ic` replaces a radio, and the deputy reassigns that name. After `post revoke`, the name is not pending on that reassignment.

## Cause
As in bug 2820. But a reassignment signs each mover's id with the version of its crew, which a receipt can't carry over to another radio.

## Fix
None yet. The operator issues the reassignment again.

## What failed
Nothing was tried, for lack of time.

## Test
`open_2824_a_reassignment_that_named_a_thiefs_radio_awaits_the_true_one`, in `crates/sim/tests/cluster/new_relays/voided.rs`, is expected to fail.
