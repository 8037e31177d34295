Status: open

# K23: Old positions and missing pictures with 41,000 devices under faults

## Found by
It is the journal's own.

## How it showed
In [one run across machines](../hosts.md#open), positions at `ic` were 202 s old at p99, and 1,669 of 41,320 returns never had their picture. One
division took 66 MiB, against 32.

It shows in the simulator too. We played that run's four faults on `3x40x5x10`, and positions were 140 s old at p99. Then we played each by itself on `2x40x5x10`, with one seed.

| fault | age of a position, p99 | promises |
| --- | ---: | --- |
| `ic`, `d1` and eight of its teams are dead for 34 s | 128 s | held, with a deadline extended for 53 kB |
| a division is cut off for 80 s | 15 s | held |
| eight teams are paused for 30 s | 15 s | held |
| `d2` and eight of its teams are dead for 40 s, and start empty | 61 s | late: stale for over 60 s |

## Cause
We read the positions and the links' rates over time, and not the frames.

In the first row, `d2` has stood in for both dead nodes, and has held two divisions. Once they are back, its uplink is full of critical events and of the comparison with `ic`, which both go ahead of readings.
`ic` was ready after about 54 s. The positions of `d2`'s own devices began to come after 70 s, and all had come after 110 s. No promise gives a position a deadline while it is being reported.

In the last row, the link from `ic` to the emptied division is full for over 60 s, and the division hears its parent's side only near the end of that. Its emptied teams wait for that word.
With one division, or with half as many teams, no deadline was missed in four runs of 100 s.

**The returns that never had their picture are only late.** A return counts so if its path lasts for 60 s and then ends before `ic` has shown the device's position. We played the first row on `2x40x5x10` for 260 s, with one seed:

| after the nodes' return | returns | never had their picture | the longest wait | wrong results |
| --- | ---: | ---: | ---: | ---: |
| no other fault | 4,000 | 0 | 109 s | 0 |
| `d2` is cut off 70 s later, for 80 s | 5,997 | 1,766 | | 0 |

So about one division's worth goes without only if the next fault comes first, which fits the 1,669. The run across machines also held every promise at its check, where `ic` must have each device's newest position.
That run's own record was not read again. In the first of these runs, 24 reads of a status were still stale 60 s after the return.

The 66 MiB were not looked into.

## Fix
An emptied division [takes its roster in slices](../catching-up-at-once.md) from its teams, and old orders no longer cross three times. In the last row, the last node is current after 43 s, where it took 71. That is for seed 1 only: no other was run.

## What is left
Positions are still old after the first row's fault. With two divisions of 100 devices on links of 2.4 kbps, they were 110 s old at p99, against 37 s with no fault, in one run each.
The full size and the 66 MiB were not measured again. Nor was it traced why the scenario `division-dead` went from 83 s to 122 s after `ab17874`.

In [a later run at full size](../where-the-time-goes.md#harder-days-in-the-same-run), `ic` lacked the newest event of three devices 66 s after their division's node had started again. That misses promise 3's deadline.

## Cost
The division asks `ic` for the roster 3 s later.

## Test
`open_deadlines::a_full_division_that_loses_a_fifth_of_its_disks_is_current_in_a_minute` is the last row. `bulk::an_emptied_unit_takes_the_roster_from_its_children` counts the bytes.
`open_deadlines::bad_days::open_positions_are_under_a_minute_old_after_ic_and_a_division_were_dead_together` is expected to fail. Its slow links stand in for full divisions, which take minutes to simulate.
