Status: fixed

# 2824: A reassignment that named a voided radio loses that name

## Found by
The model that fixed bug 2820, by reading. It has been shown only in the simulator.

## How it showed
A stolen `ic` replaces a radio, and the deputy reassigns that name. After `post revoke`, the name is not pending on that reassignment.

## Cause
As in bug 2820. But a reassignment signs each mover's id with the version of its crew, which a receipt can't carry over to another radio.

## Fix
[Void records stay](../void-records.md#reassignments). The void enrolment ties the id to the name, and the true radio takes the reassignment as a replacement would.

## Test
`a_reassignment_that_named_a_thiefs_radio_moves_the_true_one`, in `crates/suites/tests/trust/new_relays/voided.rs`. Its first half was an expected failure.
