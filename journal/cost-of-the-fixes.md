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

## Leads and weak tests that second readers left

- The `memory` tests can pass or fail with the draw of losses. A device's peak, of about 48 KB over 37 KB held, comes when a comparison lists its records
  while an order's receipts are out, which twelve hours draw and half an hour does not. Sizing that list and boxing custody's entries took 3 KB off it. Saving receipts without a copy and boxing a round's questions took 1 KB more, and the tests then used 8.6 of their 10%.
