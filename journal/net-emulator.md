# Nets between real processes, and the peer on them

> The first code for this was lost. The modems have been built again for one machine, and [the last section](#the-second-build) says what differs.
> All before that section, with its figures, the floor's script and NORM, is of the lost code.

## The problem

A node on a net speaks KISS to a modem, and times its turns by what it hears. Turns lie one key-up apart, so an emulator that is
a few milliseconds out makes collisions that the real air would not. A division has 2,242 processes, 2,721 radios and 241 nets, and each
frame goes to every station: a run took 2,800 frames a second and handed over 17,000. The same drill must run on many machines, some of which lose power.

All figures are from a 32-core virtual AMD EPYC machine and development builds. Other work kept its load average between 25 and 110.

## Ports

| option | why not |
| --- | --- |
| a pseudo-terminal for each radio | Linux allows 4,096 by default, and gives no time of arrival |
| one wildcard port for each role, with the radio told by the address that was dialled | it would listen beyond loopback |
| one port for all, and a greeting that names the radio | a real modem takes no greeting, so the node would have to know of the emulator |
| closing a radio's port while it is connected, to save a descriptor | a restarted node could dial before the old connection was seen to end, and wait a second |
| **a TCP port for each radio, at its node's loopback address** | chosen. A division's drill had 14,500 files open, of 20,000 allowed |

These were settled by reasoning, and only the last was built.

## Time

The model decides a frame's fate when it ends, and the node gets it `delay_ms` later. That gap is slack, and the emulator spends it.

- A frame enters the model at the kernel's stamp on the TCP segment, not when a thread reads it.
- A thread reads the clock, then drains its sockets, and only then moves the model up to that reading. So a thread that is held up hands
  frames over late, but does not reorder what the nodes wrote. The exception is two writes by one node between reads, which get the later stamp.
- The thread doesn't wake for the model's own events (a key-up ends, a slot passes). It wakes for a write, for a reception that is due, or after a quarter of the delay.

One model behind one lock was the plain design, and the model alone would fit on one thread. But the writes to the nodes would then need a
hand-over between threads, and any thread that lost its core while holding the lock would stall all 241 nets. Channels don't bear on each other,
so each thread has its own model for a *band* of them, and a radio that changes channel takes its socket along. That needs hidden pairs, fades and
voice to be functions of the seed and the time alone, which several machines need anyway.

## Several machines

The first thought was to copy the links, and model a net on its head's host. That is wrong for the very fault that machines are used to test:
when the head's machine loses power, the channel would vanish with it, the standby could never take over, and the checker would still count on that path.

So every host with a radio on a channel models all of it, and serves only its own radios. A frame goes to those hosts with its time and its sender's
tuning, so no host keeps state for another's radio that could be lost. The model runs half a delay behind the clock, to let such frames come in.
A partition then does by itself what a ridge does. Only its own host knows where a device has moved, so each host tells all others its channels, on a change and every second.

Two things are inexact. The copies draw a radio's persistence from a generator that its frames' losses also use, so they would disagree on when a
radio with P under 255 sends; Echelon's never wait by chance. And a host that has just tuned in is deaf for up to 0.1 s.

## What was measured

The test of the emulator is whether it changes the result. This is shape `1x8x5x10` at `cccdb6b`, with nets on three tiers, the default load for 100 s and
nine evacuations from `ic`. Data was on a tmpfs, and the five hosts were processes on loopback. Each row is one run, with waits in ms.

| run | lateness p99 | applied p50 / p99 | confirmed p50 / p99 | division's net: busy, collided |
| --- | ---: | ---: | ---: | ---: |
| `sim`, seed 1 | | 601 / 1,007 | 3,006 / 4,812 | 68%, 0.5% |
| `sim`, seed 2 | | 556 / 912 | 2,998 / 4,712 | 70%, 0.2% |
| `drill`, seed 1 | 1.4 | 567 / 1,022 | 3,000 / 4,688 | 66%, 0.2% |
| `drill` on five hosts, seed 1 | 1.6 | 593 / 965 | 2,928 / 4,689 | 69%, 0.5% |

No frame came late from another host. Hosts on a real network have not been tried.

`nets-division.toml` ran twice, while the protocol did not yet keep its promises on a full division in `sim` either. Both drills broke them too, and the second broke the same six as `sim`.

| commit | load average | lateness p50 / p99 / max | applied p50 / p99 | the same in `sim` |
| --- | ---: | ---: | ---: | ---: |
| `bddb12b` | 40 to 70 | 0.50 / 161 / 1,819 | 1,289 / never | 978 / 121,334 |
| `4462027` | 30 to 55 | 0.26 / 5.4 / 295 | 686 / 25,288 | 621 / 4,942 |

In the first, the nets' 16 threads took 0.6 of a core together and the whole emulator and conductor 1.4, so the lateness is time spent waiting for a core. The kernel shared cores between
terminals before applying `nice`, which left 2,242 processes with one terminal's share. The second drill's tail is five times the simulator's. That was not traced: its stalls of up to 0.3 s and the
chaos of an overloaded net could each explain it. Its radios refused 6 frames of 1.5 million, also untraced. Measure a division on a machine that does nothing else.

## The floor

`bench/net_floor.py` plays each net as a schedule: a copy of the order whenever a child that lacks it can hear, and otherwise a turn for a child that has news.

The simplest ideal sends copies until all have one, and lets a child speak only when all below it have confirmed. With independent losses that costs nothing,
and this model gives the same 680 and 2,800 ms. Under fades one faded child would hold up a whole net, and a target of twice such a floor would be slack. So stations
here know who is in a fade, and idle air carries partial receipts. They can't foresee voice.

| one change from `nets-division.toml` | applied p50 / p99 | confirmed p50 / p99 |
| --- | ---: | ---: |
| none | 429 / 678 | 1,852 / 2,810 |
| `--key-up-ms 30` | 481 / 721 | 2,843 / 4,422 |
| `--key-up-ms 60` | 578 / 804 | 4,372 / 6,996 |
| `--key-up-ms 150` | 842 / 1,091 | 8,880 / 14,496 |
| `--kbps 9.6` | 768 / 1,257 | 3,174 / 4,743 |
| crews of 20 | 430 / 670 | 2,276 / 3,185 |
| `--fade-ms 200` | 562 / 1,803 | 2,108 / 3,478 |
| `--fade-ms 1000`, 1,500 orders | 1,145 / 6,598 | 4,373 / 9,714 |
| `--voice 0.1`, 1,500 orders | 466 / 11,167 | 2,027 / 13,557 |
| `--voice 0.3`, 1,500 orders | 1,762 / 16,794 | 5,641 / 22,403 |
| 20 divisions on `ic`'s net | 493 / 730 | 2,897 / 3,374 |
| one net of 10 (`--issuer crew`) | 74 / 239 | 378 / 714 |
| one net of 40 | 82 / 244 | 1,022 / 1,957 |
| issued by the division | 348 / 572 | 1,724 / 2,649 |

A little voice costs far more than its share. Three orders in ten meet a burst on one of their three nets, and a burst's tail is long. Key-up barely slows an order, which pays
it once on each net, but a roll call pays it for every turn.

## NORM

[docs/dev/peers.md](../docs/dev/peers.md) has the method. Figures are in ms.

### Results

Settings were chosen on seed 1, and these are from seeds 2 and 3. Echelon's are from `drill` on the same files, unless they say otherwise.

| case | system | applied p50 / p99 | confirmed p50 / p99 |
| --- | --- | ---: | ---: |
| a net of 10 | NORM, `parity=5,persistence=31,grtt_each_ms=12` | 103 / 299 | 1,653 / 4,015 |
| | the same with `--idle` | 108 / 282 | 1,567 / 4,193 |
| | with turns, `parity=5,turn_ms=43,persistence=255` | 104 / 278 | 1,052 / 2,147 |
| | Echelon at `aceb399` | 153 / 425 | 1,098 / 4,148 |
| a net of 40 | NORM, defaults | 108 / 322 | 4,538 / 10,583 |
| | the same with `--idle` | 115 / 294 | 4,349 / 10,307 |
| | with turns, `turn_ms=43,persistence=255` | 111 / 321 | 2,420 / 5,574 |
| | Echelon at `aceb399`, with late rosters | 228 / 529 | 3,439 / 59,095 |
| the tree | NORM, `parity=6` | 344 / 642 | 9,478 / 17,658 |
| | with turns, `parity=6,turn_ms=48,persistence=255` | 397 / 702 | 6,112 / 9,851 |
| | Echelon at `cccdb6b`, in `sim`, with promises broken | 533 / 2,172 | 188,007 / 368,006 |

Echelon's rows are from the first hours of its net protocol, and miss the target of half of NORM's time. The tree has only eight orders, and on seed 1 gave 749 and 15,704.

NORM has the easier job. Its order is 116 B on the air before the medium's headers, where a crew's signed order is 158 B. It saves nothing, and carries no other orders, critical
events or rosters. It holds its telemetry back for the whole of a roll call and 3 s more, and about half of the rest is lost. With no telemetry at all it is no faster.

### What limits it

An acknowledgment is 44 B, so 39 ms of air. NORM spreads them at random over one round trip, and repeats its request after two. Each round therefore wastes half its time,
and works for under half of the children: the request and the answer must both cross, and hidden children collide. Shrinking the round trip with the number still awaited and
holding telemetry back are the largest gains. A low persistence is the next, as answers that wait for a carrier otherwise all start when it ends. NORM spreads answers only on a multicast address, hence the namespace.

### Every setting tried

Rows change these first settings: `parity=5,grtt_each_ms=30,grtt_ms=50,persistence=255,slot_ms=10`. The defaults are now the best found for 40. Each row is one run, of 2,000 to 16,000
waits. Runs of like settings differ by about 5% in confirmed p99, and applied p99 flips between about 280 and 325, which is one more lost copy. `lag` is the p99 of the harness's own lateness.

| a net of 10: changes | applied p50 / p99 | confirmed p50 / p99 | lag |
| --- | ---: | ---: | ---: |
| none | 99 / 321 | 1,752 / 4,582 | 4 |
| `parity=3` | 104 / 278 | 1,554 / 4,875 | 4 |
| `parity=4` | 101 / 281 | 1,567 / 4,767 | 4 |
| `grtt_each_ms=15` | 103 / 281 | 1,894 / 4,774 | 4 |
| `grtt_each_ms=60` | 104 / 324 | 1,740 / 5,378 | 4 |
| `grtt_ms=15` | 105 / 323 | 1,879 / 4,645 | 4 |
| `shrink=0` | 102 / 324 | 1,905 / 6,801 | 4 |
| `persistence=63` | 104 / 323 | 1,748 / 4,657 | 4 |
| `persistence=127` | 104 / 278 | 1,762 / 4,621 | 4 |
| `persistence=63,grtt_each_ms=15` | 105 / 278 | 1,627 / 4,111 | 4 |
| `segment=48,parity=7` | 153 / 305 | 1,766 / 4,508 | 4 |
| `rate=1.2` | 105 / 404 | 1,845 / 5,299 | 4 |
| `hush_s=0` | 103 / 325 | 2,614 / 7,249 | 3 |
| `parity=4,persistence=63,grtt_each_ms=8` | 109 / 295 | 1,698 / 4,199 | 5 |
| `parity=4,persistence=31,grtt_each_ms=15` | 104 / 323 | 1,607 / 3,990 | 4 |
| `parity=4,persistence=31,grtt_each_ms=8,grtt_ms=80` | 102 / 279 | 1,556 / 3,981 | 5 |
| `parity=4,persistence=63,slot_ms=20,grtt_each_ms=15` | 108 / 294 | 1,601 / 3,953 | 5 |
| `parity=4,persistence=63,grtt_each_ms=15,grtt_ms=20` | 105 / 326 | 1,659 / 4,456 | 4 |
| `parity=4,persistence=127,grtt_each_ms=15,grtt_ms=30` | 102 / 279 | 1,782 / 4,403 | 5 |
| `parity=4,persistence=63,grtt_each_ms=15,requests=2` | 111 / 326 | 1,775 / 4,402 | 4 |
| `parity=4,persistence=63,grtt_each_ms=25,requests=2,acks=2` | 105 / 329 | 1,706 / 4,097 | 5 |
| `parity=4,turn_ms=43` | 108 / 325 | 991 / 2,325 | 5 |
| `parity=4,turn_ms=75,acks=2` | 110 / 321 | 1,039 / 2,520 | 5 |
| `parity=3,turn_ms=43` | 113 / 1,443 | 922 / 2,422 | 5 |

| a net of 40: changes | applied p50 / p99 | confirmed p50 / p99 | lag |
| --- | ---: | ---: | ---: |
| none | 109 / 326 | 7,011 / 16,270 | 4 |
| `grtt_each_ms=15` | 112 / 291 | 8,333 / 18,039 | 4 |
| `grtt_each_ms=50` | 108 / 292 | 7,849 / 21,447 | 4 |
| `persistence=63` | 113 / 323 | 5,813 / 13,942 | 4 |
| `persistence=31,grtt_each_ms=15` | 106 / 327 | 5,566 / 11,714 | 4 |
| `shrink=0` | 106 / 323 | 8,668 / never | 4 |
| `parity=4,persistence=15,grtt_each_ms=15` | 111 / 327 | 4,788 / 10,858 | 5 |
| `parity=4,persistence=15,grtt_each_ms=25` | 121 / 333 | 5,329 / 12,364 | 5 |
| `parity=4,persistence=31,grtt_each_ms=22,grtt_ms=30` | 119 / 326 | 5,821 / 12,717 | 5 |
| `parity=4,persistence=31,slot_ms=20,grtt_each_ms=20,grtt_ms=80` | 123 / 324 | 4,815 / 11,933 | 5 |
| `parity=4,persistence=7,grtt_each_ms=20,grtt_ms=100` | 114 / 322 | 4,682 / 11,667 | 5 |
| `parity=4,persistence=31,grtt_each_ms=22,requests=2` | 120 / 294 | 5,850 / 12,293 | 5 |
| `parity=4,turn_ms=43` | 113 / 335 | 2,423 / 5,583 | 5 |
| `parity=4,turn_ms=75,acks=2` | 123 / 300 | 3,039 / 9,669 | 5 |
| `parity=4,persistence=15,grtt_each_ms=10,grtt_ms=80` | 151 / 486 | 5,001 / 11,174 | 49 |
| `parity=4,persistence=7,grtt_each_ms=12,grtt_ms=100` | 155 / 386 | 4,727 / 11,150 | 69 |
| `parity=4,persistence=15,slot_ms=20,grtt_each_ms=13,grtt_ms=120` | 149 / 446 | 4,699 / 10,878 | 54 |
| `parity=4,persistence=15,grtt_each_ms=15,hush_s=6` | 152 / 369 | 4,801 / 10,631 | 54 |

| the tree: changes | applied p50 / p99 | confirmed p50 / p99 | lag |
| --- | ---: | ---: | ---: |
| `parity=4,persistence=31,grtt_each_ms=20,grtt_ms=50` | 449 / 3,606 | 12,185 / 22,677 | 68 |
| `parity=4,persistence=31,grtt_each_ms=20,grtt_ms=50,patience_s=3` | 484 / 1,510 | 20,061 / 33,161 | 57 |
| `parity=4,persistence=31,grtt_each_ms=20,grtt_ms=50,patience_s=6` | 487 / 1,053 | 13,521 / 28,617 | 66 |
| `parity=5,turn_ms=48,patience_s=2` | 451 / 978 | 6,365 / 11,090 | 86 |
| `parity=6,persistence=15,grtt_each_ms=15,grtt_ms=80` | 409 / 749 | 8,610 / 15,704 | 5 |
| `parity=6,persistence=15,grtt_each_ms=15,grtt_ms=80,patience_s=8` | 387 / 737 | 9,430 / 15,306 | 6 |
| `parity=6,turn_ms=48,patience_s=3` | 396 / 763 | 6,683 / 9,606 | 7 |

Rows with a lag over 40 ms met a busy machine. Their applied times are spoiled; their confirmed times, at over 100 times the lag, were still used as a guide.

- `parity=4` is enough on one net. In the tree one team that misses an order is 2.5% of its devices, and waits for a repair that is paced by the long round trip. So the tree takes 6.
- Cutting the order in two (`segment=48`) slows the median, and leaves the p99.
- Sending each request or answer twice buys as much as it costs.
- I expected partial answers (`patience_s`) to help the tree, as one slow device holds up 49 others. At 3 and 6 s they made it slower, probably since each takes a whole acknowledgment on the division's net, and at 8 s they made no difference.
- Turns halve the wait. They are what Echelon does, and not NORM, so they have a row of their own.

Not tried: streams in place of objects, NORM's congestion control, and a persistence for each tier of the tree.

### A wrong comparison

At first all five crews of a team gave orders at one instant. That is five independent nets for NORM, but Echelon gives every device its whole team's orders, so each of its nets
carried five, and confirmed in 12 s. Now one crew in each team gives orders. The tuning for nets of 10 and 40 used the earlier shapes, which for NORM changes only which pairs are hidden.

## The second build

`crates/drill/src/emulator/modems/` gives each tuned radio a TCP port at its node's loopback address, and a frame enters the medium at the kernel's stamp, as above.

| choice | why |
| --- | --- |
| one thread and one medium, behind a lock | It is the plain design that "Time" passed over. With no protocol there is no load to judge bands by, and `Medium::take` and `put` are ready for them |
| a retuning or a reading first reads every socket | a frame that was written before the knob was turned is then queued before it, whichever thread runs first |
| a port follows from the node and the role | a node's command line is made before the conductor tunes its radio. A run now takes five ports, so it draws from 600,000 blocks of addresses and not 1.5 million |
| the latest client to dial has the modem | a restarted node may dial before its old connection is seen to end. The radio keeps its queue, P and slot time |
| a stalled client keeps its socket's buffers and the rest of one frame | later frames are dropped whole and counted, so it wakes to a stream that is still in step. Closing it would make a paused node lose its radio, which a real one doesn't |

**A test of a collision can't rest on two writes being close in time,** as a busy machine may part them by any amount. So a third radio holds the channel with a frame of
130 s while two children queue theirs, and is then tuned away. Both look at the channel at that instant. With no key-up, hidden children collide for exactly their 60 ms, and others take turns.

`NetReading` in `crates/scenario` turns the medium's totals into a node's usage for both `sim` and `drill`.

The rig gives a node a `--radio` for every role that its tier allows, so a unit that gains a sibling later already has its standby radio.
