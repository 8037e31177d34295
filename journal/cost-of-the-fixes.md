# What the fixes since `5f514d1` cost together

`echelon sim scenarios/division.toml --seed 7101`, at `5f514d1` and `3988b85`, three times each in turn, on an idle machine of 32 cores.
Every promise held in both. A seed gives the same figures each time, and only one was run, so a small difference may be the draw.

| measure | `5f514d1` | `3988b85` |
| --- | ---: | ---: |
| order in the inbox, p99 ms | 423 | 394 |
| order confirmed by name, p99 ms | 1,022 | 1,112 |
| critical event at `ic`, p99 ms | 984 | 1,021 |
| age of a position at `ic`, p99 ms | 13,156 | 13,557 |
| first waiting order after a team returns, p50 and p99 ms | 695, 1,035 | 956, 1,211 |
| a device's air, up and down, B/s | 233, 413 | 234, 428 |
| the run's processor time, median and range, s | 216 (203 to 228) | 240 (238 to 242) |

The simulator has no real disk, so the second sync of 203 is not in these figures.

## Leads and weak tests that second readers left

- The `memory` tests can pass or fail with the draw of losses. A device's peak, of about 48 KB over 37 KB held, comes when a comparison lists its records
  while an order's receipts are out, which twelve hours draw and half an hour does not. Sizing that list and boxing custody's entries took 3 KB off it.
