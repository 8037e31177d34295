Status: fixed, as a doubt

# 709: After a night with every node off, an expired evacuation is listed as standing

## Found by
A model testing from outside, on real processes.

## How it showed
An evacuation was to stand for 20 s, and every node was off for 40 s. `echelon orders` at `ic` then listed it as standing, in a current list, with no remark.

## Cause
A node that has been off can't know for how long, so it counts an expiry from the age that it last saved. That is by design. But only a new inbox entry said so, and no list did.

## Fix
A standing order with an expiry has the doubt `maybe_expired` for as long as its greatest possible age is past that (`views/orders/doubts.rs`). The doubt is on every list, tally and roll call, and on its entry in an inbox.
It ends as soon as a neighbour that has stayed on tells the age.

## What failed
Asking the wall clock was ruled out on paper. A radio with no battery for its clock can start years ahead, and would then end every evacuation. The histories of a short stop and a long one leave the same disks.

## Cost
Nothing on the air or on disk. The doubt is worked out at each read.

## Test
`ended_orders::doubts::an_order_of_unknown_age_may_have_expired` failed without the fix. It also requires no doubt when one node has stayed on, or the order has no expiry.
