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

## What failed

- **One rule for all deadlines.** I began with a due time for each station, to replace the ranks in `Roll::plan`. But only three of the ten causes were in the choice of turns. That function lost one special case and kept the rest.
- **Prompt turns whenever few stations owe an answer.** On paper that covers every repair. But a caller's position goes to all every 10 s, so the few are never few. It was not built.
- **Settling sooner than 10 s.** A team's roll call stops its readings for 7 s, so totals would settle at every order. It was only weighed.
