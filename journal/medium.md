# The shared medium, and judging runs on it

> The first code for this was lost. The model has been built again from this entry, and [the last section](#the-second-build) says what
> differs. The figures before that section, and all that they say of a protocol for nets, are of the lost code.

## The problem

A net's protocol is tuned against a model of its channel, so an error in the model becomes a false result. One model has to serve
the simulator, real processes on one host, and several hosts. It must repeat from a seed, and cost little beside the 44,821 nodes that use it.

## The model

**A frame's fate is decided at its end.** A private link decides at the moment of sending, and gives the driver an arrival time at once. A net
can't, as a hidden station may key up during the frame. So the medium has an agenda of its own, and hands out receptions when a frame ends.
The price is in the simulator: its windows can be no longer than the net's delay (20 ms), where links allow 30.

**Hearing is a function, not a table.** The first plan was a matrix for each channel, which the conductor would fill: about 110,000 entries for the
hidden pairs of the crews alone, and a row to send with every move. In its place each radio has one small *tuning*: its channel, the innermost
cut around it, and the faults of its uplink. Whether one radio hears another follows from their two tunings and a hash of the pair. A move or a cut
is then one action for each radio, and two nets on one channel needed no code in the medium at all.

**Fades and voice are functions of time.** Voice began as a chain of random draws from the moment that it was switched on. Real processes on
several hosts run a copy of a channel on each, and two such chains would disagree. Fades already had a generator that can be asked about any
moment, so voice uses that too. The traces of 24 seeds of the swarm and 24 with bad links are the same before and after that sharing.

**Events at one instant have a fixed order:** a frame's end, voice, a key-up's end, and then a radio's look at the channel. So frames that only touch
don't collide, and with a key-up of zero, carrier sense is perfect. With any real key-up, all the radios that waited for one carrier collide.

Where the definition of the medium is silent, these were chosen:

| case | choice | why |
| --- | --- | --- |
| the knob is turned during a transmission | that frame is lost, and the queue goes out on the new channel | a radio can't take a frame back |
| a node is killed | its radio sends what it has | the radio is another box |
| voice and a cut | both sides hear it | the harsher reading |
| both sides of a cut send at once | not counted as collided | no one lost anything |
| `neighbours = false` | no standby radios | it is the way to ask for no spare paths |

## Against arithmetic

`cargo test -p echelon-radio --test medium` has these, beside exact timings for each rule.

| case | formula | must match within |
| --- | --- | --- |
| one sender of full frames | 2,500 × 0.7 × 256 / 281 = 1,594 B/s | 30 B/s |
| 50 children, all hidden, half load | pure ALOHA, with the key-up in the vulnerable time: 41% get through | 1 point |
| the same, none hidden | one-persistent carrier sense (Kleinrock and Tobagi), with the key-up as the unsensed time | 2 points |
| P = 63, slots of 100 ms | a mean wait of 300 ms | 15 ms |
| voice at 25%, bursts of 300 ms | a transmission of 50 ms survives with the chance e^(−50/900) | 1 point |

## Speed

On a division's 2,242 nodes and one thread, the medium took 1.8% of the samples of `perf`, and the rest of the simulator 3.0%. The nodes took
nearly all the rest. At first one thread ran every channel. By that profile it would take about as long as 32 threads take over the nodes, so each
division now has a medium of its own, and those run side by side. The gain at full size was reasoned, not measured.

## The checker

**Two graphs.** Deadlines follow the pairs that a path may join: child and head, child and standby, head and standby. Claims of falseness
("it can't have known that") follow a larger one, with every pair of units on a channel. With one graph, either a promise would rest on
overhearing, or a relay that repeats a sibling's receipt would be called a liar. Hidden pairs are left in the larger graph, which is lenient.

**Two queues.** A channel is one queue for all of its children. That alone forgets a child that returns for a second and is cut off again, as
its bytes would drain while it is away. So each child keeps a queue of its own too, and a deadline is the later of the two.

**An order counts once** for all the children that lack it at one moment, and again for a team that returns. Counted for each child, ten orders
of 170 B would use up a division's allowance of 47.8 kB, and no deadline there would mean anything.

**Whole telemetry** is owed on a net if all the events that cross the channel need at most half its goodput, as on a link. The report's share is
counted at strike teams where divisions run nets. At the division it would only say that the net has no room.

**Maydays count on every crew's net of their team.** The first version counted only what goes up, and commands going down, as on links. But a
mayday must also cross each other crew's net, and a flood of them was then due there with no extension at all.

## The swarm on nets

`echelon sim --nets --swarm 1..200` first failed 74 seeds. Shrinking them one by one was slow, as nearly all were starved nets with many causes at once.
Two other ways worked better:

- **One factor at a time,** on `1x2x2x10`: 28 runs in 9 s. Key-ups of 60 and 150 ms, 9.6 kbps and a shared channel each kept start-up from ending in 120 s.
- **The same seeds on radios of 128 kbps,** which leaves faults of logic alone. 191 of 200 passed, and the one that never settled had a single cause.

| what was seen | cause |
| --- | --- |
| a slow net never recovers | stations judged their head by seconds and not by turns, and turned to the standby, which then took half of the air |
| two nets on one channel stay silent for ever | both heads keyed up within 10 ms of each other, and nothing in their waits was random |
| a device never dials a head that has restarted | the same reset came every 120 ms, and each was dropped as a copy of the last |
| a mover waits a minute to be served | its chance of taking a door only ever fell |
| a summary is dated 28 s too late | a watermark did not wait for earlier starts that go from the disk. Private links had that fault too |

One guess was wrong: a summary that stayed inexact under fades was put down to broadcasts that are not sent again. The frames showed a long silence instead.

Of 900 further seeds, four had a wrong result that no wait could mend. One was the watermark. In the other three a roll call named a device that had moved
away, in the two that were traced 61 and 64 s before. The checker takes 60 s with a steady path as proof that the issuer has heard. A link has a minute to spare
on that, and a busy net has none, so on nets that verdict is now late for a further 60 s, and wrong after that.

## The second build

`crates/radio/src/net/` follows "The model" above, and passes the same five checks against arithmetic, to within 1 point for carrier sense.
These things are new or different.

**The bench had to be tested before any node could use a net.** There were three ways.

| way | why not, or why |
| --- | --- |
| test each part alone, and join them when the protocol comes | the protocol would then be tuned on wiring that had never run |
| a small stand-in node that speaks on a net | a second protocol to keep, and the checker could not judge it |
| **send today's datagrams as frames, by carrier sense alone** | chosen. It is 40 lines of `sim/src/nets.rs`, and real nodes go from the file to the report |

It paid at once. The conductor gave out its first links before it had a recorder, which does no harm while every link starts whole. On a net
most pairs start with no path, so the checker believed in paths that the medium did not have, and would have called a right protocol late.
The parts' own tests passed. `a_dead_heads_children_have_a_path_only_if_they_hear_its_standby` failed.

It also gives the figure that a protocol has to beat. This is `1x2x2x4` with nets on both tiers, the default load for 120 s and seven evacuations, on seed 1.
Links and nets have the same rate, radios keep the defaults of KISS, and each row is one run.

| kbps | a crew's net: busy, collided | applied p50 / p99, ms | confirmed p50 / p99, ms | promises |
| ---: | ---: | ---: | ---: | --- |
| 20 | 97%, 36% | 5,067 / never | never | broken |
| 128 | 46%, 11% | 619 / 2,637 | 2,153 / 6,359 | held |
| 1,000 | 13%, 0.8% | 610 / 1,363 | 1,443 / 3,480 | held |

So a crew of four already chokes a channel of 20 kbps.

**The checker knows no more of nets than it must.** The conductor records each pair that no path joins as a link that is down, and gives the
others the net's goodput as their conditions. Paths, presence and ages then need no new code. A test draws cuts and moves, and requires that those
paths are exactly the pairs that the medium carries. Only the queues and the room for telemetry know that a channel is shared.

**Persistence and noise have a generator each,** so that when a radio sends does not depend on who listens. Several hosts need that.

**Not built yet:**

- The larger graph of who may overhear whom. No node uses what it overhears, so the checker would call a relay that repeats a sibling's receipt a liar.
- A medium for each band of channels. One thread runs them all in `sim`. `Medium::take` and `put` move a radio between media, and are tested.
- A node that can use the emulator's [KISS modems](net-emulator.md#the-second-build). Until then a drill refuses a scenario that has nets.
- Nets in the swarm.

Two nets that share a channel each keep their whole goodput in the checker, which is the strict reading.
