# The swarm on nets, and the limit on a round

## How seeds draw nets

`--nets` rewrites the scenario that a seed has drawn for private links. So each run has a control with the same troubles, and no old seed changes.
Half of the small incidents grow to crews of 10. The gate does not draw nets yet, since too many seeds fail.

| seeds 1 to 300 | wrong | late |
| --- | ---: | ---: |
| the first protocol that kept its promises without faults | 19 | 88 |

Nearly all of the wrong ones lack something after 300 quiet seconds. As in the first attempt, the same seeds at 128 kbps showed causes best. Two came of that.

**A crew that is reassigned as a whole jammed the door.** These are seconds until `ic` named the last mover, on three seeds. All were built.

| after knocks in vain | 10 movers | 18 movers |
| --- | --- | --- |
| the odds of taking a door fall to 1 in 5 | 60, 39, 68 | never, never, never |
| they fall to 1 in 16 | never, never, 83 | never, never, never |
| 1 in 5, and a knock outside the door about every 2 s | 31, 38, 35 | never, 59, 93 |
| 1 in 16, and one about every 3 s | 25, 46, 27 | 70, 44, 65 |
| 1 in 8, and one about every second | 37, 37, 42 | 83, 78, 105 |

I had expected longer odds to be enough. They were worse, probably because the last mover then has the door to itself and seldom takes it.

**A record that one station lacked could wait for ever.** On a net of 29 at 128 kbps, a device lacked an open mayday after 300 quiet seconds. While any broadcast is waiting,
letters leave out what a broadcast could take, and periodic records never run out. One whole letter in each burst, to a station picked by a hash, made its rosters converge.

Neither trial is in the product. [The protocol](nets.md) mends both in its own way, and [bug 1160](bugs/1160-crowded-nets-fall-behind.md) is what remains.

## What `init` refuses

The limit began at a round of 10 s, reasoned from presence alone. That was far too kind. Each row is one run of 300 s under the default load, with 20 evacuations.

| net | round, s | applied p99, s | result |
| --- | ---: | ---: | --- |
| crews of 15 | 2.0 | 1.4 | every promise held |
| crews of 20, or 9.6 kbps | 2.6 | 3.8 | orders came in time, but pictures lagged |
| key-up of 150 ms | 4.5 | 7.9 | the same |
| crews of 40 | 5.1 | 51 | one order in 1,600 never came |
| crews of 18 at 9.6 kbps and 150 ms, before the two fixes | 9.8 | never | 29 in 720 never came |

A later build, on the same seed, broke promises with crews of 15 too, and with crews of 20 one order took 125 s. So single runs vary widely, and the manual has those later ones.

The limit is 5 s. A limit of 2 s would refuse narrowband FM, on which the main job does work.

## On real processes

`up --nets crew,strike` had its 227 nodes ready in 52 s, and an order given at once was confirmed by all 200 devices in 14 s. `drill scenarios/nets-faults.toml` kept every promise,
with 2,016 KiB and 0.18% of a core for a device. Those are single runs of the development build on a tmpfs, at a load average over 100.
A whole division has not been drilled, so nets have no baseline yet.
