Status: fixed

# 731: A neighbour's side keeps a member whose card was dropped

## Found by
`Node::check()`, on one of the 12 seeds of `nothing_that_a_captured_relay_says_brings_a_node_down`.

## How it showed
A captured crew told a device that it sent up through it, and that another radio had joined it. The device later dropped that card, and so took the radio to be at home again. It still counted the radio as a member of the crew's side.
No wrong reply was seen. By reading, honest nodes can come to the same: a unit drops the cards of another division while a dead link from that division still has its side, and the link then comes back.

## Cause
A side's members follow `Change::Placed`, which a merged card raises. Dropping a card also changes a device's crew, and told no side.

## Fix
`disown` tells each side below.

## What failed
Raising `Change::Placed` was ruled out by reading. The replicator takes it for a true move, and lists the device in roll calls and sends orders after it.

## Cost
One pass over the neighbours for each dropped card. Nothing on the air or the disk.

## Test
The test above failed on the invariant `Sides` before the fix, and the simulator checks that in every run. No test sets up the honest case.
