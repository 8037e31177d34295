# What departures, void records and the sources of fixes cost

## The main job

`scenarios/division.toml` was simulated on three new seeds, with `431e3c65` and `4b5bfdc0` in turn. Every promise held in all six runs. These are p99s in ms, for seeds 56001, 56002 and 56003.

| | before | after |
| --- | --- | --- |
| order in the inbox | 548, 575, 613 | 542, 524, 627 |
| confirmed by name | 1,191, 1,347, 1,219 | 1,328, 1,311, 1,341 |
| critical event at `ic` | 934, 945, 1,049 | 1,495, 989, 1,121 |
| age of a position | 15,114, 19,315, 17,815 | 16,999, 16,895, 17,053 |
| the simulator's CPU, s | 569, 563, 588 | 392, 383, 415 |

Critical events were slower on all three seeds, and confirmations on two. Three seeds can't tell that from the draw, and it was not traced.
The CPU is 0.69 of what it was. [The quicker check](test-loop.md) alone gave 0.59, so the other changes seem to have added about a sixth. That was not profiled.

## The code

The designs were meant to shrink the node. Its source went from 47,388 lines to 48,455, tests inside it included. The old mechanisms are gone, but the same work fixed a dozen bugs that the designs did not cover.

## Pinned scenarios

A few bytes more in the hello and in readings drew every pinned scenario's losses afresh. Six tests that had passed then failed. Five led to a change in the node: bugs 3283, 3340, 3341 and 3370, and a division's peak of memory.
[3360](bugs/3360-last-mover-on-a-net-is-late.md) is open. A seventh, a team's new relay on a slow net, failed under one draw and passes under today's, with no fix. The test of memory has 470 B to spare.
So any change to the wire should be given time for this, and those two should be given slack first.
