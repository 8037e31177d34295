Status: fixed

# 142: An ended order to a radio that has left is lost with two disks

## Found by
A model testing from outside, on real processes, by checking a record of faults under load against promise 13. Its case showed it in 4 runs of 4, and `5f514d1` has it too.

## How it showed
`d1` gave one radio an order, got `unable`, and cancelled it. The radio moved to `d2`, and then `d1` and `ic` lost their disks. Both answered 404 for good, though the old team and crew still showed the order.

## Cause
Once the radio had left, no comparison of its old team covered the order. Such a stray's body went up only with its cancellation, and the upstream had got that from the radio already.
An expired order was no stray at all, which is the same mistake.

## Fix
The body of any ended order that a unit's side does not need is a stray in its own right. An upstream's stock now says which bodies it really has (`sync/strays.rs`).

## What failed
Nothing else was tried.

## Cost
By count, a question for each such stream in each new session, and a copy in a low class if the upstream lacks the body.

## Test
`ended_orders::last_copies::the_units_that_a_radio_has_left_give_back_its_ended_order` failed without the fix.
