# Air by deadline on slow and crowded nets

## The problem

With no fault at all, radios at 3.5 kbps broke promises on every seed, with 87 to 235 findings in each ([3440](bugs/3440-long-range-picture-is-late.md)). Of 60 swarm seeds on nets, 12 broke a promise, and of 60 with `--radios`, 34.
I expected a lack of air, and meant to shed more. I logged every transmission with its items, and followed each late record back. Most had been waiting for a timer or a rule, on a net that had air.

All figures are from the simulator.

## What the traces showed

| cause | evidence | change |
| --- | --- | --- |
| A roll call may have a slow net to itself for 22 s, and a team asks its crews until their own roll calls end | One crew had no turn heard for 44 s, so its whole crew showed as absent | A station that is *overdue* has a whole turn in the roll call's later rounds |
| A caller's position went to its team only on a timer of three periods of the whole path | At 3.5 kbps that was 45 s of the position's minute | One that has changed goes every 10 s |
| On a crowded net, the rule for old telemetry came before the rule for acknowledgments | Every device of a hand crew has old telemetry, so each lost mayday or order was found only after 13 s | An acknowledgment that is owed comes first |
| A routine comparison met receipts that were on their way, and searched for them | Its probes took a team's net for 20 s, and made turns too long to go twice | It waits for ten periods after an order |
| Each summary fell due by itself, and "settled" in every roll call | They took 16 B/s before copies, of a net's 437 | They go together, and half as often on a slow net. That left 4.5 B/s |
| The last summary asked for no turn | A station that missed it was found out 15 s later, and its repair was lost as easily | It wakes a resting station. On a crowded net a repair goes twice, and has a turn at once |
| A device was told who is present at every second turn | One loss then left a crew-mate absent | It is told at each, and again after a missed turn |
| A short turn that was lost went again in one copy | Four losses in a row were common | It has room for two |
| A newcomer took one door in five, and fewer after a loss. A crowded net has two doors in 4 s | A lone mover knocked twice in 55 s | It takes its first two chances |
| A crew that has had a newcomer vouches only after 64 free doors, and a door was not free if any station was left for the next round | A hand crew's roll calls stayed `partial` for minutes | Only a station with cause to knock spoils a door, and such rounds have eight |

## Each change by itself

Each row turns one change off in a build that had nearly all of them. The runs are the same 12 at 3.5 kbps: ten of one team, and two of two teams that we tuned on. The columns count findings.

| turned off | runs that failed | critical | telemetry | presence | summaries and convergence | a crew's net is busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| nothing | 5 | 7 | 0 | 23 | 5 | 77% |
| overdue turns | 6 | 20 | 12 | 163 | 104 | 79% |
| callers' positions every 10 s | 6 | 34 | 0 | 37 | 4 | 75% |
| fewer summaries on slow nets | 6 | 7 | 4 | 51 | 61 | 78% |
| comparisons wait after an order | 3 | 3 | 0 | 1 | 203 | 77% |
| the last summary asks for a turn | 7 | 7 | 0 | 9 | 16 | 77% |
| summaries go together | 4 | 3 | 0 | 3 | 8 | 77% |
| two copies on a slow net with spare air | 4 | 1 | 0 | 22 | 6 | 76% |
| two copies after a miss | 4 | 3 | 1 | 7 | 16 | 76% |
| presence at each turn | 3 | 3 | 0 | 10 | 9 | 75% |

One unlucky run can give a hundred findings, so only the first three changes show a gain that these runs can be trusted for. **The last four show none**, and rest on their traces alone.
The changes for acknowledgments, knocks and doors were not measured by themselves, nor was putting off a hello to the standby while a child catches up.

## Figures

"Before" is `c663d41b`, and "after" is `7735fdb4`, which also has lists in place of searches and other changes to catching up. The seeds, 101 to 103, were not tuned on. Times are the lowest and highest of their 99th percentiles, in seconds.

| incident | applied | goal | confirmed | goal | mayday | goal | kept every promise |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| calm | 0.9 to 1.8 | 1.0 | 2.7 to 3.0 | 2.5 | 2.2 to 3.6 | 3 | 3 of 3 |
| calm, with MeshCore's modem | 1.2 to 1.5 | 1.5 | 3.2 to 3.5 | 4 | 3.2 to 3.9 | | 3 |
| restart | 2.1 to 2.2 | 2.5 | 3.8 to 4.6 | 6 | | | 2. One radio was absent for too long, which was not traced |
| voice | 7.5 to 12 | 9 | 8.3 to 14 | 13 | 3.7 to 10 | | 3 |
| three on one | 2.5 to 5.4 | 2 | 7.6 to 7.8 | 6 | 1.8 to 5.2 | 6 | 2, against 3 before. One radio was stale for over a minute after the start |
| hand crews | 3.3 to 3.5 | 2.7 | 9.7 to 11 | 12 | 7.7 to 18 | 10 | 1, against 0 |
| long range | 5.2 to 6.0 | 5.6 | 14 to 15 | 12 | 13 to 22 | 12 | 1, against 0 |
| one crew gives its own order | 0.5 to 0.6 | | 1.6 | 1.3 | | | 3 |

Only the row with MeshCore's modem meets all its goals. A calm net's positions are 14 to 15 s old, against a goal of 18, and a device sends 55 B/s, against 60.
The waits were not worked on, and [their floors](net-roll-call.md#the-floors) are as before. The misses of the waits were not traced again.
**Three on one confirms later than before,** when it took 6.1 to 7.6 s. Overdue turns are the likely cause. An idle net is as busy as it was, at 26 to 30% against a goal of 15%.

| swarm seeds that broke a promise | before | these changes, nearly all | after |
| --- | ---: | ---: | ---: |
| 60 with `--nets`, from 5710001 | 12 | 7 | 8 |
| 60 with `--nets --radios`, from 5700001 | 34 | 32 | not run |

I had read the traces of some of those seeds. None was played again with a longer quiet, so wrong and late are counted together. The goal of 3% is far off.

## What is left

| kind | seeds of the 46 | what the traces show |
| --- | --- | --- |
| a flood of critical events | about 9 | A turn holds five frames, with one long event in each, and the caller's broadcasts of the maydays take half of the air. One device got about 3 events a second through. The deadline allows for a link of its own |
| catching up, and moves | about 27 | Each step takes a round, and a round takes 3 to 5 s. Most of these seeds were sorted by their findings alone, and many offer a slow net far more than it carries |
| one radio's presence, or a `partial` reply | about 10 | Fades and voice. See [2320](bugs/2320-lost-acknowledgments-kill-an-idle-link.md) |

With no faults, the commonest finding is now one radio that misses the last summary: each has a chance of 1 in 30, and there are 60.
[A patch](net-last-totals.patch) sends that as surely as an evacuation, and asks for prompt acknowledgments of a broadcast to a few. With it 9 of 22 runs failed, against 13, and 3 had a wrong summary at the check, against 6.
That is within chance, and the suites on nets have not been run with it, so it has not landed. Asking for a prompt acknowledgment of every advert is also worth trying: one radio lost three in a row, 4 s apart.

## What failed

- **One rule for all deadlines.** I began with a due time for each station, to replace the ranks in `Roll::plan`. But only three of the ten causes were in the choice of turns. That function lost one special case and kept the rest.
- **Prompt turns whenever few stations owe an answer.** On paper that covers every repair. But a caller's position goes to all every 10 s, so the few are never few. It was not built.
- **Settling sooner than 10 s.** A team's roll call stops its readings for 7 s, so totals would settle at every order. It was only weighed.
