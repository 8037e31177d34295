# The baseline

The tag `baseline` is commit `60639a5`. Later versions are measured against it. The machine is a 32-core AMD EPYC virtual
machine with one disk. Times are in ms.

## `division.toml`, on real processes

Every run exited 0. Figures are p99s, for the label `everyone`.

| commit | seed | machine | applied | confirmed | picture after a return |
| --- | ---: | --- | ---: | ---: | ---: |
| **`60639a5`** | 1 | three ridge drills alongside | **812** | **1,428** | 23,404 |
| `332f50e` | 101, 102, 103 | idle, alternating with the next | 868, 867, 893 | 1,498, 1,621, 1,517 | 17,118, 16,914, 22,383 |
| `5a726ed` | 101, 102, 103 | idle | 888, 891, 884 | 1,851, 1,484, 1,585 | 19,051, 22,337, 24,262 |
| `aa50379` | 1 | compilers alongside | 984 | 3,762 | 26,673 |
| `332f50e` | 1 | compilers alongside | 1,304 | 3,939 | 27,243 |
| `3968192` | 1 | compilers alongside | 2,578 | 8,812 | 46,945 |
| `3130911` | 1 | compilers alongside | 4,645 | 5,089 | 22,968 |
| `ccf84f2` | 1 | compilers alongside | 5,204 | 6,134 | 28,836 |

The last two miss the 3 s that this version was to meet. We first blamed the pacer's pause to test for a queue, and let
orders pass it. The history of the next run showed no such pause on `ic` or the division. It showed local writes taking up
to 5 s for as long as builds ran, and half a second after.

The simulator gave 637 and 1,266 at `ccf84f2`. Real processes are some 200 ms slower. The likely cause is 2,000 inbox
fsyncs at once on a disk that does about 17,000 a second; that was not isolated.

The picture after a return got worse twice: by 4 s at the median between `332f50e` and `5a726ed`, for a reason not found, and
by 7 s more with the probation in [presence.md](presence.md), which was the price of a right answer.

## `ridge.toml`, on real processes

| commit | seed | `during-resync` applied p99 | exit |
| --- | ---: | ---: | ---: |
| **`60639a5`** | 1, 15 | **2,454, 2,198** | 0 |
| `2b4d871` | 1 | 1,977 | 0 |
| `aa50379` | 1 | 4,020 | not noted; every promise held |
| `332f50e` | 1, 11 | 1,997, 1,668 | 0 |

## Where the time goes next

- An order's frame is about 172 B, against 136 in the model that gives the floor. Acknowledgment, ids and text can all shrink.
- Positions at `ic` are sent exact, in a fixed code. The uplink sweeps a division in about 25 s; the goal needs half of that.
- Critical events are repeated eagerly only on an idle link, and a division's uplink never is.
- A mover gets no orders until its new session has compared, and a team that has just returned takes its backlog first.
  Those are the likely causes of the slowest confirmations.
- The simulator started all 44,821 nodes and ran 35 s of load in 11 minutes on 10 busy cores, in 15 GiB, before we stopped
  it. That is far from real time.
