Status: open

# K32: An order is a needless repeat when its age is held up

## Found by
The swarm; it is the journal's own.

## How it showed
In seed 711793 there is no ring. One crew has lost its way down, and the crew that its devices have turned to loses its own just before an order. The
order entered as a repeat in 15 runs of 20.

## Cause
By reading, the order comes by way of a device, whose word on an age is not believed. The wait of 5 s for a dated copy (`sync/dates.rs`) ends before
another way down is found.

## Fix
None yet. A repeat is obeyed like any order, so nothing is lost. One that arrives within its age's error of its expiry has to be a repeat.

Until a dated copy comes, two histories look the same to the radio. In one the order is new. In the other it is from before the radio's start, and was applied on a disk that has been lost.
Promise 5 forbids `applied` in the second, so the radio can only wait or show a repeat. Showing the order is the safe side.

## What failed
A longer wait was rejected, as it would hold up the order only to change its label. Nothing was built.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_an_order_whose_age_is_held_up_is_no_repeat` is expected to fail. The repeats near an expiry, and behind an earlier command, have
no such test.
