# A second command post

## The problem

With `ic` dead, no one could order everyone out. The target was that an evacuation from a deputy, given at the moment that `ic` is killed, is applied in
800 ms and confirmed by name in 2,500 ms at p99, and that the deputy's positions are as fresh as usual from 30 s later.

## Where the deputy stands

Only the last option was built. The others were weighed by reading the code.

| option | why, or why not |
| --- | --- |
| Two replicas of one id | Sessions and streams go by id, and overlapping starts would make every order a repeat |
| Two roots, with two upstreams for each division | Whom a node has heard, and where a record goes, are both reasoned from one spanning tree |
| A standby with no parent | The router, custody and recovery would each need a second notion of the way up |
| A standby whose parent is `ic`, and which contains all that `ic` does | **Chosen.** It is then an ancestor that every division goes round, which the code knew from detours |

So most of the work was in `Topology`. Each post contains the other, but neither is among the other's units. If `ic` were among the deputy's, nothing could speak
for it there, as a neighbour never speaks for our own units. Its id is the first past the founding ones, so no other id shifts, and the incident's fingerprint
stays. That lets it be added later, as an ordinary addition under a reserved id.

What the existing code did not do by itself:

| need | what was done |
| --- | --- |
| The deputy's orders go *up* to reach their targets | They go in the class of orders there, and not as copies for an ancestor |
| Its receipts must not wait for a dead `ic` | A division sends them over both links at once, as a device does. Custody alone would wait 500 ms and a tick |
| It must not wait 15 s at each start for divisions that never come | While it has an upstream it awaits no children, and is ready on the word of `ic` |
| A team behind a ridge kept a restarted deputy stale, though not a restarted `ic` | `ic` tells it only what the divisions say now, so it can let a division speak for its teams |
| A dead post would set every radio hailing | A post is never a gap while the other is the root |

## Positions after the death of `ic`

The first version sent telemetry to the deputy only through `ic`. It met the targets for orders at once, and missed that for positions badly: p99 was 187 s with three full divisions
and ten deaths. A new link must introduce each device with no base to code against, which takes about 34 s for a division. Each change of post began that again from the lowest id, so
the highest ids were never reached.

| option | why, or why not |
| --- | --- |
| Code against the state that the deputy already has from `ic` | Not built. The sender can't know that state, so it needs a check and a retry for each entry, and the learned courses are lost all the same |
| Give `ic` up sooner | Built, as the 4 s wait before a detour is needless once the deputy is the root too. It can't save 34 s |
| Send telemetry over the idle link to the deputy all the time | **Chosen.** One condition in `sync/onward.rs` |

These are for one full division and two deaths, with one seed each, in ms at p99.

| | positions | an order from `ic`, 2 s after its return, is confirmed |
| --- | ---: | ---: |
| no deputy | 12,123, measured only while `ic` is ready | 23,015 |
| telemetry through `ic` | 45,925 | 10,018 |
| and straight from the division | 11,047 | 5,006 |

The cost is a second full link for each division, which sent 4,040 B/s in all against about 2,500, and a second coder on it, whose processor time was not measured.
The deputy's orders also wait behind that link's acknowledgments: their median was 435 ms in that run, against 314 ms in the run of three divisions without it.

## The headline

With three full divisions and ten deaths of `ic`, in the simulator, before telemetry went straight to the deputy, seed 1 gave 460 ms for `applied_ms`, 1,751 ms for `confirmed_ms`
and 885 ms for a mayday, at p99. Every promise held.

In calm, on `scenarios/division.toml` with seed 71, p99 without a deputy and with one was 499 and 513 ms for `applied_ms`, 1,379 and 1,258 ms for `confirmed_ms`, and 14,871 and 10,629 ms
for positions. Those gain because each post passes on what its own link brought. Before that, three seeds gave 486 to 549 ms for `applied_ms` with a deputy, and 499 to 593 ms without.

## What failed

- On a link of 256 kbps with 200 ms of jitter, frames came further out of order than an acknowledgment or the replay window can tell. In three draws of eight, the deputy refused
  about 8,000 frames as replays, and in two it never caught up. A link with a rate of its own now spaces its frames once it has seen any out of order, and none of the eight did either.
  Other fast links probably have the same weakness, and were left as they are.
- A deputy that is added later signs changes that overtake its own addition. That showed [a comparison that never ended](bugs/1030-comparison-of-a-saved-move-never-ends.md).
- The deputy first called its events whole as soon as a comparison ended, with 91 of 100. A comparison ends before the events that it finds are queued, so it now waits 10 s for word of a backlog.
  That is a wait and no proof, so a very slow link between the posts could defeat it.

## What is left

If only the link between the posts fails, the deputy goes through a division, which then holds the whole incident. That is tested for its answers, and not at full size. The memory and
processor time of `ic` with a deputy were not measured on real processes.
