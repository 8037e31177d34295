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
- **Resting is tested only in a small incident.** On the season's store no radio came to rest. The likely cause is the benchmark's steps of a minute, in which its node may never become ready, and so never compact. That is not proved.
- The record's index is far larger than was guessed. The store grew from 2.3 GB to 9.2 GB with three quarters of the entries indexed. The likely cause is that a shelf's row is just over the 1,000 B that
  SQLite keeps in a page, and so takes 4 KiB more. Smaller spans, or shelves in pieces, should mend it.

## Not measured
One device's and one hour's lines took 0.01 s and 0.04 s on day 2, and 21 s and 20 s on day 120 with no index. They were not timed with a season's index. Neither were the main job and a new radio's joining.
A new radio fetches its division's enrolments, which by arithmetic are about 10,000 of 100 B, so it will need minutes to be ready.
