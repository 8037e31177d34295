# Everything at once, at full size

## The question

Can 40,000 devices on shared nets do the main job while the tree changes and the command post is lost? `scenarios/together.toml` had the nets and a shift change. It now also cuts off three teams, which only
repeaters reach. It kills `ic` for 18 s, 6 s after its third order, and the deputy orders everyone out at that moment. `ic` gives its fourth order a second after its return.

The goal is every promise kept, with orders applied in 1.5 s and confirmed in 4.5 s at the 99th percentile. **It is missed.** Nothing was lost, and no answer was false.

## The runs

These are all the runs, each made once, in the simulator at `3804d2d4`. Pairs are the median and the 99th percentile, in seconds.

| shape | seed | `ic`: applied | confirmed | the deputy: applied | confirmed | promises |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `2x6x5x10`, with fewer moves | 1 | 0.6 / 17 | 2.0 / 18 | 0.7 / 2.7 | 2.0 / 5.0 | one notice reached the added team 4 s late |
| `2x40x5x10` | 1 | 0.7 / 4.0 | 2.4 / 23 | 0.6 / 3.9 | 2.2 / 5.4 | `converged` and `caught_up` broke: [4100](bugs/4100-a-moved-team-is-slow-to-get-its-roster.md) |
| **`20x40x5x10`** | 4101 | 0.7 / 2.6 | 2.4 / 17 | 0.6 / 2.1 | 2.3 / 3.5 | `converged` was late in 28 of 7 million checks: [4101](bugs/4101-full-size-on-nets-is-late.md) |
| the goal | | 1.5 | 4.5 | 1.5 | 4.5 | all kept |
| [the floor](net-roll-call.md#the-floors) | | 0.76 | 1.5 | 0.76 | 1.5 | |

At full size the holder was alerted in 1.3 s, so the slowest hundredth had the order and could not yet show it in the inbox. The slowest of all had it after 22 s, and was confirmed after 26 s.
All 44,824 nodes were ready before the load began. Positions at `ic` were 26 s old at the 99th percentile. The three teams on repeaters had the deputy's order in 1.1 s, and were confirmed in 2.8 s.

That run took 145 minutes of CPU and 12 GiB. It shared its machine and got 1.4 cores, so it lasted 108 minutes, and **it was not repeated on a later build.** Later builds change how strays and repeaters are served.

## The traces

I logged every transmission and every item that was read, at smaller sizes. The two misses at full size were not traced, as no smaller run that I logged showed them.

### A team that is cut off

With two crews of one radio in each team, the three teams turned to their repeaters 14, 27 and 28 s after the cut. A team must first give up its uplink, which takes 10 s or more, and then hail.
The order that came 10 s after the cut waited for that. So it is probably the 22 s of the full size too, but those teams are only 0.4% of its devices.

### A moved team

A team of 50 was moved into a division of 2,000, with only the teams on nets. Its relay had the division's cards 14 s after it turned to its new parent, and its last crew had compared them after 100 s.
They fill seven broadcasts of 3 kB, and twelve went. One crew was level first, and had two batches by itself. The crews' departures then made some of them compare again, and those missed the batches that went meanwhile.

The floor is about 25 s, for seven broadcasts of 3.5 s. [A patch](net-shared-batches.patch) gives each batch to every crew that lacks it. It passes the lints, but its run was stopped before the move for lack of CPU.

### A team's new relay

This is the scenario of [3342](bugs/3342-new-relay-has-little-slack.md), at 9.6 kbps. In the 54 s after its sessions began to open, the relay read about 7 kB from its crews, on a channel that carries 65 kB.
The crews need about 7.5 kB, so the floor is about 20 s. [A patch](net-new-relay.patch), which applies to `12887538`, has a mend for each of these:

| what took the air | the mend |
| --- | --- |
| Two crews turned to the standby just before their new sessions opened, and other crews' radios turned to them | A replaced head counts as one that has returned |
| A standby that covered for the head was kept off the air for 23 s, and then cut in and spoilt a round | A cover lapses |
| Letters to the standby took the first frame of many turns | They wait until the first readings have crossed |
| The comparison of tracks sent the crews their own readings | It waits likewise |
| Each crew was sent two summaries by letter, again and again | They wait until the crew is level |
| Those letters went twice, as a last word does | A session's first totals are no last word |
| A crew with 800 B of first readings asked for one frame | Its wish counts them |
| Probes took turns with those readings | Probes go first |

| runs that kept every promise | before | with all eight |
| --- | ---: | ---: |
| the new relay, on seeds 1 to 4 | 0 of 1. Seeds 2 and 3 fail on earlier builds | 2 of 4 |
| [3004's second scenario](bugs/3004-120000249.toml), on its own seed and the next 11 | 3 of 12, and not its own | 7 of 12, and not its own |

I worked from seed 1, which passes. No mend was measured by itself, and the suites were not run with them, so **they have not landed.** Half of the seeds is no fix, and a test on seed 1 would have passed by luck.
In the two seeds that fail, the other teams' cards take bursts of 3 s while a crew is still catching up, and each lost frame of that crew then costs a round of 4 to 6 s.

## On real processes

These are `echelon drill` at `bb5fd7d8`, over emulated KISS modems, with seed 41011 and the stores in memory. The three ran once, at the same time, on 32 busy cores but ahead of the other work.
Pairs are the median and the 99th percentile. **Each kept every promise.**

| incident | processes | applied, s | goal | confirmed, s | goal | the emulator's lag, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `scenarios/together-small.toml`: `ic`'s orders | 678 | 0.7 / 20 | 1.5 | 2.0 / 21 | 4.5 | 0.3 / 4.7 |
| and the deputy's | | 0.6 / 4.4 | 1.5 | 1.9 / 7.0 | 4.5 | |
| relays restart | 114 | 0.6 / 2.2 | 2.5 | 1.9 / 3.6 | 6 | 0.3 / 2.5 |
| hand crews on FM | 88 | 1.5 / 2.7 | 2.7 | 5.7 / 9.8 | 12 | 0.5 / 2.1 |

The hand crews' slowest mayday took 15 s, against a goal of 10. In the first incident a quarter of the teams are cut off, so their wait for a repeater probably sets its 99th percentile, which was 17 s in the simulator.
Its replaced relay is switched off, as the drill can't run a stolen one on a net. No larger size was tried.

## Each kind of net

These are the simulator's 99th percentiles in seconds, as the lowest and the highest of seeds 41011 to 41013, at `578d68a4`. None of those seeds had been used. For maydays it is the slowest of 16.

| incident | applied | goal | confirmed | goal | mayday | goal | kept every promise |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| calm | 0.9 to 1.2 | 1.0 | 2.6 to 2.7 | 2.5 | 2.4 to 4.0 | 3 | 3 of 3 |
| calm, with MeshCore's modem | 1.2 to 1.3 | 1.5 | 3.1 to 3.3 | 4 | 4.3 to 4.7 | | 3 |
| relays restart | 1.1 to 2.3 | 2.5 | 3.4 to 5.3 | 6 | | | 3 |
| voice | 6.6 to 13 | 9 | 14 to 15 | 13 | 3.2 to 6.8 | | 3 |
| three crews on one channel | 2.1 to 3.8 | 2 | 6.4 to 8.4 | 6 | 1.9 to 5.0 | 6 | 1. A notice was 19 s late, and a radio was stale too long |
| hand crews on FM | 2.7 to 6.9 | 2.7 | 9.5 to 11 | 12 | 9.7 to 15 | 10 | 2. One radio's list was `partial` at the check |
| long range | 5.1 to 5.5 | 5.6 | 14 to 17 | 12 | 13 to 15 | 12 | 0: [3440](bugs/3440-long-range-picture-is-late.md) |

Only MeshCore's modem and the restart meet all their goals. On two seeds, radios that had been away for 300 s had their first order in 2.6 and 3.4 s, against a goal of 3, and every promise held.
A small shift change, a crew that joins another, and a full division with cuts were not run.

### Known hard cases

Eleven scenarios on nets once gave wrong results or were very late. At `578d68a4` five keep every promise. The other six break several: in three a crowd joins one crew, and three are seeds of the swarm.
None has a false receipt, a false whole roll call or a false age. Two of the crowds were played again with 300 s of quiet, and were only late. **The other four were not,** so we don't know that they settle.
