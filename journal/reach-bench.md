# Testing bridges, repeaters and strays

Issue 60 asks that people who are cut off be reached through whoever hears them. The bench came first, so that the failure showed
before any node changed. This is how it models those paths, what the checker may ask of them, and what it found.

## The failure, before any node changed

In `1x3x2x5` with crews on nets, two strays got an evacuation after 100 and 102 s, when they walked back. A team whose relay heard a
repeater and a far crew by turns waited 91 s at the median, and 151 s at worst, which was the heal.

## A bridge lies over its pair's link

A team can be bridged to its own division, with which it already has a link that is cut.

| option | |
| --- | --- |
| mark the link as not cut | the history then can't tell a bridge from a healed ridge, so nothing says who was reached "in these ways alone" |
| a new action for the drivers | the simulator and the emulator would each need the same overlay |
| **one overlay in `LinkGraph`** | drivers see plain links, and the history has the cut and the bridge apart |

The simulator drops a dial from a link's upper end, as a guard on the node. No end of a bridge is upper, so its link has `either_dials`.
On a net, a repeater's radio and the devices that it hears share a bit in their tunings. A move or a cut still changes one tuning for each radio.

A scenario with no such step draws as before: `nets-faults.toml` gave the same report, byte for byte, as the build before.

## Repeaters take the last slots

The first plan was to put them beside the deputy, among the units. Then about sixty places in the checker and the load that walk the units
would each have needed an exception, and a forgotten one would count a repeater, or redraw the load. They now come after the devices, and are
neither nodes nor units. Only the drivers and the table of paths know of them. A reply that names one as a member or as unheard fails by the rules that were there.

## What may cross, and what must

The checker has two kinds of path. One bounds what a node can know, and decides *wrong*. The other starts a deadline, and decides *late*.

- **A mate may carry anything, at any time.** I had meant to allow that only during a `stray` step. But a mate also helps through a fade or past a dead
  head, in scenarios that have no such step. So every history on nets now records who hears whom. Only one mate may be in the chain at each end.
- **A mate must carry only what was promised,** and only for a stray.
- **A bridge must be used only while one end has no post.** Neither end is told of it, and a part that has a post doesn't search. So a bridge between
  the two halves of a split with a post in each is not found. A repeater that hears both posts does join them.
- **A short pass has no deadline, but is measured.** `late_applied_ms` takes the first path that was long enough, so a missed pass of 25 s would
  count from the heal and look quick. `via` counts from the first path, however short.

## Wrong guesses

| guess | what showed it wrong |
| --- | --- |
| no reply may be `partial` for a repeater | 29 of the first 120 seeds. A reader that is still comparing with a repeater in flight rightly gives it as `behind`. Only one that has landed may not be named |
| the old rules are sound, and only need new paths | the new family mixes answers, changed routes, messages and retirements, and met three false alarms. A replaced order drops from `pending` those who have saved its end. An inherited `unable` is recorded under the old order. What a full disk showed is lost when its radio is switched off |
| `redraw` changes only losses | it also redrew which pairs on a net are hidden, in the medium but not in the history. Both now use one seed |

## The targets

These are 99th percentiles in seconds, over only those who were cut off, from `scenarios/reach-*.toml`: a full division at 20 kbps and 30% loss under the usual load.
Seed 9101 on links ran on a build from just after the search for any relay was added, and all else on `f0c3d851`. A run took 7 to 14 minutes on a crowded machine, so most rows lack the three seeds that were asked for.

| | seeds | applied | confirmed | goal |
| --- | --- | --- | --- | --- |
| a team, from a bridge to the repeater | 9101 to 9103 | 2.4, 2.5, 1.4 | 3.0, 3.9, 3.0 | 4, 6 |
| to its own division | 9101, 9102 | 0.6, 1.4 | 1.2, 3.1 | 4, 6 |
| to a far crew | 9101, 9102 | 5.4, 13.7 | 6.6, 14.8 | 20, 22 |
| a new order while the bridge lasts | those seven runs | 0.5 to 0.7 | 0.8 to 1.2 | 1, 2 |
| a pass of 25 s | 9101 | 2.6 | 4.2, and all maydays in 6.2 | 25 |
| a crew on a net that only a repeater hears | 9101 | **8.5** | 9.5 | 8, 12 |
| two strays in each crew | 9101 | **19.8** | **21.4** | 3, 6 |
| the same with 4 teams in place of 40 | 9101 | **4.6** | 5.5 | 3, 6 |

| maydays | seeds | | goal |
| --- | --- | --- | --- |
| of 20 strays in 4 teams, at `ic` | 9101 | **7.5** | 6 |
| with no relay, on the mates' pages | 9102 to 9104 | **31, 39, 40** | 10 |

The strays' tail in a full division is not traced. Their median is 1.6 s, and a crew's net is busy 74% of the time. Both runs with two strays in each crew were also late by [bug 3740](bugs/3740-via-names-only-twenty-carriers.md).
The run to a far crew with seed 9101 had no `via`, which its build gave only where there was a repeater. Every promise held in the others.

**The calm day** was one seed of `1x4x5x10` with 15 evacuations, on `c663d41b` and `f0c3d851`. On links the waits and the air were the same. With crews on nets, a net was busy 57% of the time in place of 60%.
Applied went from 448 to 461 ms at the median, and from 773 to 925 ms at the 99th percentile. Confirmed went from 1,358 to 1,380 ms, and from 2,059 to 2,240 ms.
So the tails miss the 5% that was allowed. One seed can't tell that from chance, nor from the other changes to nets between those builds.

**On real processes,** `echelon drill scenarios/reach-small.toml` kept every promise, with emulated links and emulated KISS modems. The stray had its evacuation in 1.2 s, and was confirmed through a mate in 2.3 s.
The team behind the ridge was confirmed in 5.3 s, and the crew that only a repeater heard in 10.8 s.

## The swarm

The goal was no wrong result in 2,000 fresh seeds on links and 500 on nets. It is not met, in number or in result.

| | seeds | wrong | late |
| --- | ---: | --- | ---: |
| links, 5001 to 5080 and 5101 to 5220 | 200 | [3741](bugs/3741-an-invitation-stops-a-post.md) and [3742](bugs/3742-untraced-seeds-with-bridges.md) | 7 |
| nets, from 1001, on the first build with mates | about 26 | 1007, a false alarm, and 1008 | at least 7 |

In 1008 a stray that had changed crews gave a dead mate on its old net as its `via`. In 1004, which was late, a stray that had joined another crew was never carried there. Neither seed was run again on a later build.

Both planted bugs, a unit that hails no one and a unit that keeps `via` from its devices, fail `judged_reach`. The gate judges only wrong results in this family, as seed 5 has a needless repeat.
