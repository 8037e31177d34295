# Day 120

## The problem
On a season's store `ic` must take an order within 2 s of its start, with the memory of day 2. The 32 s of [bug 216](bugs/216-slow-starts-and-refused-writes.md) came from copied
tracks alone. `crates/cli/benches/season` now makes a whole season: 231,960 devices have served, 45,928 changes to the tree stand, and there are 9.6 million tracks.
Retiring 2% of the units in each shift leaves hardly a founder, so nearly every device has an enrolment. That was not foreseen.

**The target is missed.** Each figure is one run of a development build from a cold cache, on 32 shared cores:

| | load average | order saved | open maydays | peak memory | `status` |
| --- | ---: | ---: | ---: | ---: | ---: |
| day 2, without the attic | about 80 | 1.3 s | 1.3 s | 86 MB | 0.01 s |
| day 120, without the attic | about 60 | 61 s | 61 s | 415 MB | 1.5 s |
| day 120, old starts moved, no radio yet at rest | 20 | 5.4 s | 5.4 s | 377 MB | 2.3 s |

All three have the first three changes below, and the loads differ, so the table does not give any change's own gain.

## What was built
- A store of over 32 MiB no longer holds the start for 5 s of its check.
- Each retired unit was tried against every retirement, at each change to the tree. Making the season's tree had not ended after 6 minutes, and takes 90 s with an index.
- Long sets of ids are joined and subtracted in one pass, and most names are rejected without being folded. Neither was measured alone.
- `status` tried each move of a retired unit against every change. With an index it takes 0.10 s, in place of the 2.3 s above.
- The *attic* (`disk/attic.rs`) moves old tracks to a table that no start reads, with one sum for each device.
- A radio that has gone home *rests*: memory keeps its listing, and the hashes that comparisons need. Nothing changes on the air.

Only weighed: a second, dense copy of each device's latest track. It doubles the busiest write, and an old disk needs one long migration. Moving the *old* rows leaves every
released disk valid as it is. Leaving retired radios out of comparisons would lose their critical events with `ic`'s disk.

## What failed
- A resting radio first had fixed hashes. A link that has carried a track hashes it in another way, so the test found the tracks back in memory. It now keeps the counts that decide that.
- A sum was first marked unknown whenever an old track was read. A start then read 65 rows in the test, where it had read 44 with no attic. Only a change to one does that now.
- At first no radio came to rest on the season's store. That was the benchmark's fault: it stepped a minute at a time, its node took each step for a pause, and so never became ready.
- The record's index is far larger than was guessed. The store grew from 2.3 GB to 9.2 GB with three quarters of the entries indexed. The likely cause is that a shelf's row is just over the 1,000 B that
  SQLite keeps in a page, and so takes 4 KiB more. Smaller spans, or shelves in pieces, should mend it.

- [Three readers forgot the resting radios](bugs/1811-reads-forget-resting-radios.md).

## With the radios at rest
With the benchmark mended, the same node takes 158 MB, not 377. A heap profile then showed three kinds of waste, which are gone:

| change | heap saved at `ic` |
| --- | ---: |
| a unit has totals only once it has a member or a command. Four in five are retired, and a start held two sets | about 17 MB |
| a device's sum of old starts is boxed, as a start leaves its map half empty | about 8 MB |
| a caller's list of clearings has no spare room | about 3 MB |

The figures before are ten times those of a season with two divisions. The totals were also found by counting through a set of ids, which a season breaks into many runs. That was 53% of the CPU of a change to the tree.
A list with a box for each unit was tried first. It saved the same memory, but kept that count, so they are now in a map.

These starts are of development builds from a cold cache, taken in turn on 32 cores at a load average of 88 to 118. So the times say little, and a release build on a quiet machine was not timed.

| | order saved, s | peak memory, with about 22 MB of the program |
| --- | ---: | ---: |
| day 120, before | 3.92, 4.13, 3.29 | 158 MB |
| day 120, after | 3.43, 3.23, 2.05 | 141 to 142 MB |
| day 2, after | 0.67 | 82 MB |

Open maydays were listed within 0.1 s more.

## What is left
**Memory still follows the season.** This is each node's private memory in MiB, idle and with no link. Those below `ic` on day 120 are of the season with two divisions, so they lack most other divisions' changes.

| | `ic` | division | team or crew | device |
| --- | ---: | ---: | ---: | ---: |
| day 2 | 51 | 5.4 | 3.2 | 2.1, on an empty disk |
| day 120 | 106, and 122 after a change to the tree | 8.8 | 5.0 | **7.9**, ten minutes into its joining |
| goal | 128 | 32 | 6 | 4 |

Of the 100 MB on the heap of `ic`, about 14 are resting radios, 8 are cleared maydays and 6 are cards. About 30 are changes to the tree and serving radios' enrolments.
Each of those is in some comparison, which lists its records from memory. The main job was not run on this store, and would likely take `ic` past its goal.

**A new radio was not ready after 600 s,** on clean links of 20 kbps. `ic` had its receipt of an evacuation after 40 s, with the relays above it just started. By arithmetic it must fetch:

| of its division | records | kB | s at 1,750 B/s |
| --- | ---: | ---: | ---: |
| enrolments of radios that have gone | 7,600 | 760 | 430 |
| changes to the tree | 2,300 | 300 | 170 |
| enrolments of serving radios | 2,000 | 200 | 110 |
| cards | 11,600 | 120 | 70 |

The last of these options became the [lists of the gone](lists-of-the-gone.md), but for its bound on memory.

| option | verdict |
| --- | --- |
| leave gone radios out of a device's comparison | the serving ones alone take nearly twice the 60 s. Both ends must also agree on who has gone, and a device is not told who has saved a retirement |
| send enrolments without their signatures | a captured crew could then invent radios |
| a device holds only its own team's roster | this alone can meet both goals, at a fortieth of the bytes. But a device could no longer list its division |
| one signed digest stands for a retired team, and its records stay on disk | this would bound `ic`. It is a new kind of record, which a post's revocation must be able to undo |

One device's and one hour's lines took 0.01 s and 0.04 s on day 2, and 21 s and 20 s on day 120 with no index. With most of the index made they took 5.4 s and 2.5 s.
With two divisions and a whole index they took 0.05 s and 0.01 s.
