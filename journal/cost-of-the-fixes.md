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

[Performance](../docs/performance.md#one-division) has the tables. In the simulator, on three seeds, an order's p99 is 535 to 600 ms against 423 to 465 before the fixes, and its confirmation's 1,130 to 1,300 against 1,009 to 1,084.

One `drill` of 2,242 processes held every promise, and confirmed all 45 evacuations. An order's p99 was 877 ms against 577 on the same seed at `fd34110`, and its confirmation's 1,816 against 1,111.
A device wrote 17.9 KiB for each event against 12.8, and the division took 8.8% of a core against 6.2. Those runs are from different days, and a few cores were in other use in the new one, so part of that may be the machine.
The likely causes are the second sync of 203 and the longer signature of K38. Neither was run alone.

Three fixes were built and undone, as each did more harm than its bug: those of [K37](bugs/K37-emptied-crew-serves-revoked-radio.md), [205](bugs/205-revocation-misses.md) and [440](bugs/440-old-card-makes-a-leaver.md). So was a part of 262's.

## Leads and weak tests that second readers left

- Pinned scenarios 81305 and 33312 pass by the luck of their draws. With other seeds they were late in about 4% and 33% of runs, so any change of timing can trip them.
- The `memory` tests can pass or fail with the draw of losses. A device's peak, of about 48 KB over 37 KB held, comes when a comparison lists its records
  while an order's receipts are out, which twelve hours draw and half an hour does not. Sizing that list and boxing custody's entries took 3 KB off it. Saving receipts without a copy and boxing a round's questions took 1 KB more, and the tests then used 8.6 of their 10%.
