Status: open

# 2342: Memory that is resumed twice repeats nonces and ids

## Found by
A model that read the journal. It is the rest of [K38](K38-resumed-memory-repeats-nonces.md).

## How it showed
It has not been run on a virtual machine. Two simulated runs of one seed, which stand for the snapshot, gave two different evacuations one id.

## Cause
Frames, events and orders are numbered from memory.

## Why no node can know
Take a snapshot of a running node. In one history it is resumed once. In another it is resumed, gives an order, is thrown away, and is resumed again. Let the node be cut off at its last resumption in both, with its disk from the snapshot and the same time on its clocks.

Its memory and every input are then the same in the two histories, so it does the same in both. In the first it must number its next order, as a cut-off node has to work. So in the second it gives that same number again. The same holds for its next frame's nonce.

Only an input that differs between two resumptions could break this, and the machine need not give one. Its own random numbers are in the snapshot too.

## What failed
None of these was built.

| input | why it is not enough |
| --- | --- |
| A jump of the wall clock | That clock may be corrected only after the first frames have gone. It jumps alike after a single resumption, and whenever someone sets it |
| The generation id of the virtual machine | Only some hosts give one. Linux [uses it to reseed its own random numbers](https://lpc.events/event/16/contributions/1186/), and that talk asks for a way to tell programs in time. We had no such host to try |
| A neighbour's acknowledgment of a frame that this run never sent | It comes after the first nonce has been used again, and never to a node that is cut off. A captured neighbour could also send one, to force a restart |
| A hash of the text in each id, and a cipher that stands a repeated nonce | That lessens the harm and tells the node nothing. It costs 8 B more in every frame, and an issuer's orders would have no one order |

A new start is always safe, whatever disk it has. So restart the node from a copy of its disk, and never from a copy of its memory.

## Why it stays open
The proof shows that the node can't tell, and so gives the same number twice. It does not show that two different orders must share an id, or that a listener must be able to read a frame. The last design in the table would end both.

## Test
`authentic_relay::open_memory_that_is_resumed_twice_gives_no_two_orders_one_id` is expected to fail. Two runs of one seed stand for the snapshot. `memory_that_is_resumed_twice_signs_no_two_orders_with_one_nonce` passes.
