# Scale: 44,821 nodes in one process, then ten times that

## The problem

`reference.toml` had never run to its end. A shortened one played 35 s of load in 11 minutes, in 15 GiB. It must run in
20 GiB, faster than real time, with the daemon's own state machine and a checker no less strict.

All figures here are single runs on a 32-core AMD EPYC VM that other work kept at a load of 30 to 110. So they are in
core-seconds where they can be, and differences under 5% mean nothing.

## The design that was not needed

I expected to split the conductor and the checker by division. The sums said no. The conductor takes about 0.2 s for
each second of load, and the checker's thread about as much, while the nodes take 7 to 8 core-seconds. The cost is
280,000 packets a second, each of which finds its node cold in the cache. So one conductor and one checker stayed.

Running a division for longer on one core, to keep it warm, is no use either: one division is 400 MB, and its nodes are
31 ms apart just as divisions are.

## Time

| change | effect |
| --- | --- |
| mimalloc for glibc's allocator | 8,965 nodes, 70 s of load: 517 core-s became 319 |
| jemalloc instead, with huge pages | the same as mimalloc within 2%, though its own share of the profile is 3% against 13%. Cold lines are paid for by whoever touches them first |
| whole strike teams in a shard, and 30 ms windows for 10 | the same core-seconds, and a third as many meetings of the threads |
| a link sleeps until its next frame, not until its radio is free | 29% fewer events (1,000,000 to 708,000 for 226 nodes), but only 2% less time. I had guessed 15% |
| the incident's fingerprint worked out once | each node hashed the whole tree: half of the first window at 448,201 nodes |

mimalloc for the whole binary was tried first. It took a strike team's process from 2.2 to 3.5 MiB and a device's from
1.1 to 1.6, even without huge pages, and their budgets are 6 and 4. So the binary uses the system's allocator until `sim`
asks for the other.

What is left is flat: no function has over 6%. The largest groups are the allocator (13%), walking a crew's 55 peers at
each event (10%), and the simulated disk (6%). Start-up costs 20 ms for each node, a quarter of it handshakes and most of
the rest the division's 2,000 cards.

A stepped simulator suffers more than its share on a busy machine, as each window waits for the thread that was last
pushed off its core. The first whole run took 70 minutes there: 20,400 core-seconds and
25 GiB, with only the cards, disks and checker shrunk. It broke `converged`: 3,112 of the 4,800 strike teams and crews ended
with a live device of another team shown as absent. Presence had just been rewritten, and a fault with that sign was
mended while the run went on.

At 448,201 nodes the conductor's thread is alone for 45% of the time, against 22% at 44,821. The largest part is the
recorder, which inserts each reply into a sorted queue, behind a whole window of later calls. Sorting once at release
would mend that, and is not done.

## Memory

A heap profile of one division over 2,100 s found 1,640 MB. The first three lines are the real node's too.

| where | before | what was done |
| --- | ---: | --- |
| 2,000 cards on every node, in a `BTreeMap` | 350 MB | kept serialised in blocks of 32: 47 MB |
| recent telemetry | 204 MB | packed for each track: 25 MB |
| command headers on every node | 225 MB | they come in order, so B-trees were half empty. They are rebuilt at each compaction |
| disks | 270 MB | pages begin at fixed keys, and equal ones are shared within a shard |
| the checker's events | 194 MB | [bit-packed](checker.md) |

Three surprises. An emptied `BTreeMap` keeps its last leaf, which came to 29 MB for each division in queues that were
nearly always empty. A new device held 2,000 dirty rows for 30 s before saving them, 50 MB for each division just when
memory peaks. And the resident size is about a quarter above the live heap.

Sharing cards between nodes would have saved more, but only in the simulator, and by changing what the node is.

## The second whole run

On a new seed it took 18.7 GiB, and `converged` held. But 273 critical events of returning teams missed their 60 s. The
ten that the report names are all of one team in one division. The draw had cut several teams of that division, and
their backlog got too small a share of its uplink; [returns](returns.md) has the cure. The shorter scenarios cut teams for 70 s,
which leaves almost no backlog, so they could not show it. At `22bac2b`, seeds 8200 and 8201 kept every promise.

## 400,000 devices

`tenfold.toml` kept every promise on its first whole run, in 75.5 GiB and 27,500 core-seconds, nearly half of them in
start-up. An order's p99 was 367 ms, the same as at 40,000. Confirmations grew from 987 to 1,266 ms; the observer rests
1 µs for each name between polls, which is 400 ms here, so that is probably the measure's own doing.

## What would break first at four million

That is 2,000 divisions, and this is reasoned, not run. A shape of over a million devices is refused today. Below a
division nothing knows how large the incident is, but for the first point.

1. **Every command of `ic` sends its header to every node,** so that a device can tell by itself which numbers to wait
   for. Orders to single teams at the rate of `reference.toml`, scaled up, are 10 a second. At about 70 B a frame, and
   two or three copies, they would fill every link in the incident. Each is also kept for two hours, at over 150 B: more
   than 10 MB on a device that has 4. The cure is a stream of numbers for each division.
2. **`ic` is one thread.** It holds a row and a track for every device. With its observers it took 37% of a slow core and
   113 MiB for 40,000 real devices, so it fills that core at about 110,000, and would need 11 GiB at four million. The
   simulator doesn't show this, as computing takes no time there. `ic` would have to keep only divisions' summaries, and
   ask for names.
3. **`ic` needs a radio for each division.** It also walks all its links at every packet, so that cost grows with the
   square of their number.
4. **A roll call by name** is 80 MB for each reply.

An order's four hops and the bytes on each link would not change. The simulator would need about 800 GiB.
