# What the fixes since `5f514d1` cost together

`echelon sim scenarios/division.toml --seed 7101`. Every promise held in each run. A seed gives the same figures each time, and only one was run, so a small difference
may be the draw. Processor time is from three runs each in turn on an idle machine of 32 cores, and was not measured for the last column.

| measure | `5f514d1` | `3988b85` | `b2ef426` |
| --- | ---: | ---: | ---: |
| order in the inbox, p99 ms | 423 | 394 | 600 |
| order confirmed by name, p99 ms | 1,022 | 1,112 | 1,300 |
| critical event at `ic`, p99 ms | 984 | 1,021 | 939 |
| age of a position at `ic`, p99 ms | 13,156 | 13,557 | 13,842 |
| first waiting order after a team returns, p50 and p99 ms | 695, 1,035 | 956, 1,211 | 681, 872 |
| a device's air, up and down, B/s | 233, 413 | 234, 428 | 218, 387 |
| the run's processor time, median and range, s | 216 (203 to 228) | 240 (238 to 242) | |

An order's p99 has gone past its goal of 500 ms. The likely cause is the longer signature of [K38](bugs/K38-resumed-memory-repeats-nonces.md), but we did not run that change alone.
The simulator has no real disk, so the second sync of 203 is not in these figures.

## At `030dbb5`

[The figures of that time](earlier-figures.md#one-division) have the tables. In the simulator, on three seeds, an order's p99 is 535 to 600 ms against 423 to 465 before the fixes, and its confirmation's 1,130 to 1,300 against 1,009 to 1,084.

One `drill` of 2,242 processes held every promise, and confirmed all 45 evacuations. An order's p99 was 877 ms against 577 on the same seed at `fd34110`, and its confirmation's 1,816 against 1,111.
A device wrote 17.9 KiB for each event against 12.8, and the division took 8.8% of a core against 6.2. Those runs are from different days, and a few cores were in other use in the new one, so part of that may be the machine.
The likely causes are the second sync of 203 and the longer signature of K38. Neither was run alone.

Three fixes were built and undone, as each did more harm than its bug: those of [K37](bugs/K37-emptied-crew-serves-revoked-radio.md), [205](bugs/205-revocation-misses.md) and [440](bugs/440-old-card-makes-a-leaver.md). So was a part of 262's.

## Leads and weak tests that second readers left

- Pinned scenarios 81305 and 33312 pass by the luck of their draws. With other seeds they were late in about 4% and 33% of runs, so any change of timing can trip them.
- The `memory` tests can pass or fail with the draw of losses. A device's peak, of about 48 KB over 37 KB held, comes when a comparison lists its records
  while an order's receipts are out, which twelve hours draw and half an hour does not. Sizing that list and boxing custody's entries took 3 KB off it. Saving receipts without a copy and boxing a round's questions took 1 KB more, and the tests then used 8.6 of their 10%.

## Since `ab17874`

`echelon sim scenarios/division.toml` on three new seeds, at `ab17874` and at `77c551f3`, in turn on a machine of 32 cores that did nothing else. Each seed gave the same report three times, and every promise held.
The fixes that came later are not in this: the crews' answers of [701](bugs/701-whole-past-a-cut-off-crew.md), which has its own figures, those from 790 on, and [slack](slack.md).

| p99 in ms, before and after | 11101 | 11102 | 11103 |
| --- | ---: | ---: | ---: |
| order in the inbox | 562, 542 | 495, 496 | 529, 548 |
| order confirmed by name | 1,201, 1,091 | 1,097, 1,265 | 1,159, 1,222 |
| last confirmation | 1,624, 1,302 | 1,212, 1,767 | 1,318, 1,555 |
| critical event at `ic` | 955, 995 | 949, 953 | 912, 1,067 |
| age of a position | 12,411, 13,505 | 15,209, 13,623 | 12,952, 13,485 |
| age of the division's summary | 2,234, 2,346 | 2,679, 3,099 | 2,620, 2,953 |
| first waiting order after a return | 1,246, 893 | 1,043, 1,307 | 766, 1,139 |
| picture after a return | 6,261, 3,774 | 4,654, 5,551 | 4,141, 3,977 |
| a device's air, up and down together, B/s | 621, 624 | 612, 617 | 616, 616 |

The order's waits moved both ways, so no cost to them shows. Summaries and critical events were later on all three seeds, which are too few to be sure.

| the three runs together, in s | round 1 | round 2 | round 3 |
| --- | ---: | ---: | ---: |
| processor time, before and after | 1,128, 1,671 | 1,114, 1,631 | 861, 1,226 |
| wall time | 132, 175 | 121, 157 | 81, 112 |

**A run takes 42 to 48% more processor time.** The host was busy in the first two rounds. The simulator now checks every node's invariants every 2 s, and the checker has more rules, so not all of that is the node's.
We did not separate them, and made no drill, so the cost on real processes is not known.

## From `a63f5bab` to `e56e6fb2`

That has the fixes of roll calls past moves, hosted units, addresses and nets, but not the last change to copies (`12ab5381`). The two release builds played `echelon sim scenarios/division.toml` in turn, on 32 idle cores.
Every promise held in all six runs. Waits are the p99 in simulated ms, before and after.

| seed | applied | confirmed | position's age | a returning team's first order | its picture at `ic` | CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 41001 | 549, 543 | 1,133, 1,207 | 16,359, 15,927 | 709, 921 | 7,524, 9,793 | 582, 591 |
| 41002 | 779, 555 | 1,357, 1,090 | 15,187, 15,677 | 1,154, 933 | 6,468, 6,912 | 602, 583 |
| 41003 | 809, 774 | 1,302, 1,352 | 16,589, 16,211 | 922, 1,193 | 9,273, 6,683 | 663, 676 |

We see no clear cost. On all three seeds the median confirmation was 7 to 13 ms later, and the p99 of an order's last one 29 to 36 ms later. The seed that the manual quotes is the best of the three for `applied`.

## From `a63f5bab` to `5390d34e`

That has all the fixes but the last one to a radio's salvage. The two release builds played `echelon sim scenarios/division.toml` in turn, on 32 idle cores.
Every promise held in all six runs. Waits are the p99 in simulated ms, before and after.

| seed | applied | confirmed | position's age | a returning team's first order | its picture at `ic` | CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 41001 | 549, 507 | 1,133, 1,171 | 16,359, 16,568 | 709, 932 | 7,524, 9,793 | 581, 647 |
| 41002 | 779, 536 | 1,357, 1,189 | 15,187, 14,673 | 1,154, 1,037 | 6,468, 7,604 | 567, 605 |
| 41003 | 809, 546 | 1,302, 1,278 | 16,589, 15,806 | 922, 942 | 9,273, 8,186 | 643, 698 |

An order came sooner on all three seeds, and the other waits moved both ways. **A run takes 7 to 11% more processor time.** That includes the checker, which has more rules, and we did not separate the two.
