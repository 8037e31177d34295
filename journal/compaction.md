# Compaction

## The problem

A season brings 800 commands a minute and many restarts of every device. Forgetting an ended command is dangerous twice
over: a node that returns can revive it, and a newcomer can wait for ever for its number.

## Commands

A watermark, "everything below n has ended", is pinned by one command that stands for good. A floor on epochs would be
worse than useless: an issuer with an empty disk starts again at epoch 1, and its next evacuation would be dropped as old.
Waiting until everyone has seen the end is blocked by one silent device. None of these was built.

An hour after a command ends, its issuer signs a *sweep*: the set of that stream's ended numbers, which is a run or a few.
Nodes drop those commands and their receipts. A node that still speaks of one is answered with the sweep. When a stream has
nothing left its sweep goes to disk alone, and the issuer's next command opens a new stream.

A device that missed a cancellation must still show it. A cancelled command with an expiry is kept until then, so a swept
one that had none must have been cancelled.

## Devices

Earlier starts can't be forgotten, as their critical events are kept for the season. They are paged out instead: each node
folds them into one tally and two digests for each device, and reads them back from its disk when a digest differs. That
is a local choice, and needs no agreement. Visitors who have left are dropped in the same way.

## Measured

`crates/sim/tests/memory.rs` counts the bytes that killing all eight nodes frees, under steady commands, moves and restarts.

| case | bytes |
| --- | ---: |
| after 30 minutes behind a ridge | 384,039 |
| after 12 hours | 382,702 |
| end of day 2 | 450,397 |
| end of day 60 | 446,069 |

These are sizes at the end, not peaks, and of a light load: one event a minute for each device.

## What is still open

- A captured device can invent receipts and tracks of its own without limit, and each ancestor keeps them.
- If an issuer loses its disk when all of a stream has expired but none is swept, it never learns of that stream, and the
  stream stays in memory below it.
