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

That last rule stranded a device (swarm seed 1156). It had walked home, and the move went with its disk, so its crew told
it that it was still away. It dropped the one link that worked and dialled a crew out of range for good. It now keeps the
crew that told it, and joins that crew after 20 s in which it hears no other.

## Knowing that a disk is old

After a plain restart, a command that came in the meantime must be `applied`. After a rollback it must be a `repeat`, since
it may have been applied already. Marking everything a repeat after any start is safe but breaks promise 5, so a device
looks for evidence: a receipt, track, card or critical event of its own that its disk lacks. Every start saves an empty
track, so that even a silent one leaves a trace. Receipts also go to the backup crew, and the store notes its file's inode
and birth time, which a copy does not keep. The simulator restores disks block by block, so it gets no help from that.

At first the only witness was the first crew that the device met. Five of 10,000 swarm seeds then applied a command twice:

| seed | why the crew knew nothing |
| --- | --- |
| 627, 7004 | the device had been moved to a crew that never knew it |
| 1763 | the crew was paused, and the device had been heard through another |
| 9256 | the crew had lost its own disk, and was paused for so long that it counted its upstream as out of reach |
| 6111 | the device was killed 130 ms after it applied, on a 2.4 kbps link, before its receipt had left |

| option | fault |
| --- | --- |
| the crew fetches a stranger's records before it answers | a round of comparison at each tier, for every move too; no answer when the crew is cut off; misses 1763 |
| always repeat at a crew that the disk does not name | needless repeats after every restart with a move, and after most first starts over a spare link |
| every start asks `ic` | 2,000 questions on each division's uplink whenever a shift switches on |
| every start asks its team, and only a doubtful one asks further up | a command from before the start waits for the answer |

The last was built; the others were judged on paper. A question climbs only if the crew is not the one that the disk names,
or has no past of its own. Each unit adds what it remembers on the way back, and relays keep no state. The device is
cleared by its own strike team if it has not been moved, and otherwise by the command's issuer or `ic`. Commands that are
known to be newer than the start never wait.

The first draft sent the device's own record up, for each unit to judge. But a new order's receipt can overtake the
question, and would then look like a forgotten one. So the evidence comes down, and the device compares it with what it
holds by then.

With no answer, the choice is between a needless repeat and an order that no one sees. Waiting for a path to the issuer
would satisfy the promises, as no deadline runs without one. We wait 20 s, or 5 s if an evacuation is among those held, and
then show a repeat. An open question is saved as a doubt, since the next start might find nothing to ask about. That costs a
needless repeat when a device restarts twice out of touch (seed 14897).

A later change sent receipts of old commands at low priority, to speed a team's return. Seed 283 at once applied a command
twice: the receipt was still on the device 380 ms later, when it was killed. A device's own receipts are now always urgent.

## Ordering streams that don't name each other

An issuer that lost its disk and issues at once can't name all that came before. Devices fell back on time. The first rule
was "issued after the other entered my inbox", which fails for any device that gets both late. The second allowed 20 s for
the error in an age, which is longer than a restart: 3 of 13 seeds of `faults.toml` gave needless repeats. The third sent
each age with its error, and still left 20 needless repeats in 10,000 seeds, since an age is often missing altogether: in
the first frames of a session, and after any restart on the way.

Two changes need no clock.

- **Starts are ordered, not commands.** A start that names any command of another began after that one ended, so all of
  its commands come later, even those that it issued before it knew.
- **The issuer says so at once.** On finding an earlier start, it opens a stream with a released number that stands for no
  command. That needed no new record, and is saved, compared and swept like any other.

A device that can't yet prove the order waits as above. Seven of the 20 were not the issuer's doing, as we had assumed.
They were devices in doubt since a first start over a spare link, which the question to the team now clears, and commands
with no age. An earlier command's age now counts for all that follow it.

## What can't be decided

- A device applies a command, stops before any packet has left it, and is restored block by block. Every node is then in
  the same state as after a crash just before the apply.
- An issuer starts on an old or empty disk, issues, and restarts before it meets anyone (seeds 2568 and 7855). Its disk is
  then just what a restored copy from *before* the other start would be. Guessing would sometimes apply commands out of
  order, so the device shows a repeat. Promise 5 allows that only when a gap was released, and the checker counts it.

## A device that moved unasked

The cure for seed 1156 let a device join any crew that was the only one that it heard. The outside audit, whose radios reach
further than the simulator's, then saw devices undo a reassignment, or join a crew that had only beckoned them, while their own
team was behind a ridge. A device now rejoins only the crew that its disk named, and only when the move away was news to it.
That can still undo a real move. Never moving would be safer for the roster, but leaves the device of seed 1156 without its
team's orders. Having any crew fetch a guest's orders would end the need for either.
