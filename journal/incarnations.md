# Incarnations

## The problem

Any start may be from an old or empty disk, and nothing on the disk can show it. An issuer that reused a number would have
its new evacuation dropped as a duplicate and confirmed by old receipts. A device could apply an order twice.

## The choice

Each start draws 32 random bits. Events are numbered within the start's *track*, and commands within its *stream*, so ids
can't collide and the node need not wait for anyone. Session keys and frame counters are never stored.

A counter of boots fails on the first restored disk. Wall clocks were ruled out by the promises. So order comes from
neighbours: a device raises its track's rank above any other of its own that it hears of, and a stream's first command
names the streams that its issuer knew.

Cards are simpler: the higher version wins, and a device that sees its own write beaten writes it again. It does so only
for what it wrote in this start. Otherwise the neighbours' copy is the newer, and it takes that.

## Knowing that a disk is old

After a plain restart, a command that came in the meantime must be `applied`. After a rollback it must be a `repeat`, since
it may have been applied already. Marking everything a repeat after any start is safe but breaks promise 5, so a device
looks for evidence: a receipt, track, card or critical event of its own that its disk lacks. Every start saves an empty
track, so that even a silent one leaves a trace.

The outside audit broke this twice.

1. The crew was dead, the order came over a spare link, and the receipt had nowhere to go. The disk was then restored, and
   the order was applied again. Receipts now also go to the backup crew, and the store notes its file's inode and birth
   time, which a copy does not keep.
2. An emptied device was moved at once to a crew that had never heard of it, and took that for proof of a first start. An
   empty disk is now believed only by way of the home crew.

## Ordering streams that don't name each other

An issuer that lost its disk and issues at once can't name all that came before. Devices fall back on time. The first rule
was "issued after the other entered my inbox", which fails for any device that gets both late. The second allowed 20 s for
the error in an age, which is longer than a restart: 3 of 13 seeds of `faults.toml` gave needless repeats. Each command now
carries the error of its age, one byte, and typically a second.

## What is still open

- A disk restored block by block, whose first crew holds nothing newer, is not noticed. The crew would have to fetch the
  device's records from above before it answers. The simulator's old disks are of this kind.
- A node that restarts, or gets a command by way of one that did, may not know its age. If that command's stream can't be
  ordered by name, it is marked a repeat. Promise 5 allows that only when a gap was released, so the checker counts it.
