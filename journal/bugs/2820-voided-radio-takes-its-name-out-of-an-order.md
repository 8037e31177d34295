Status: fixed

# 2820: A voided radio took its name out of an order

## Found by
A model testing from outside, on real processes.

## How it showed
A stolen `ic` replaced a radio, and the deputy evacuated a list with that name. After `post revoke`, the true radio never got the order. The roll call was whole without the name, and `--wait` exited 0, in 4 runs of 4.

## Cause
The order held the id of the thief's radio. Voiding dropped the enrolment, which alone tied that id to the name.

## Fix
[Void records stay](../void-records.md) has since replaced this fix.

A unit that drops a void enrolment puts the radio that has the name again on the rung `CARRIED_OFF` of each order that names the void one (`sync/thefts/posts/made.rs`). That rung is saved and replicated, so nodes that never held the enrolment follow it too. It now binds for notices as well as evacuations. Reassignments are left, as bug 2824.

## What failed
A map from void radios to true ones was ruled out on paper. The true radio may never have held the void enrolment, and no node accepts it afterwards.

## Cost
One receipt for each such order. An order is missed if no unit holds both it and the enrolment when the revocation comes, which takes an issuer that has lost its disk.

## Test
`an_order_that_named_a_thiefs_radio_goes_to_the_true_one`, in `crates/sim/tests/cluster/new_relays/voided.rs`. It failed without the fix.
