# Summaries

## The problem

A division hears 2,000 updates a second from 2,000 devices. If each update recomputed its summary, the work would grow
with the square of its size: at the 178 µs measured below, 36% of a core, where the whole process may have 3%. At `ic`
it would take 150 cores. A summary must also be exact, count a moving device once, and be there for every unit below
the node, which at `ic` is 4,821 of them.

## The design

`Rollup` (`crates/crdt/src/rollup.rs`) keeps one row for each device and one set of totals for each unit.

- **Sums move by difference.** An update takes the old row out of at most four units and puts the new one in. Readings
  are integers, so no error builds up. Digests are wrapping sums of hashes, so they move in the same way.
- **A move is the same operation**, with the old row under another crew. There is one row, so no device counts twice.
- **Extremes are mended on a read.** A minimum can't be undone by difference. When its holder retreats the unit is
  marked, and the next read takes that unit's extremes from its children: 5 to 40 of them, and further down only where
  they are marked too. Many retreats between two reads cost one repair.

Two other ways were not built, so they have no numbers. A sorted set for each reading of each unit would make reads
constant, but would hold every reading once in each tier. Mending at once would pay on every update what the column
"read each update" pays, or more, as it could skip no unit.

## What was measured

`cargo bench -p echelon-crdt`, on one core of a shared 32-core AMD EPYC virtual machine with 1 MiB of L2 cache a core.
The units are a strike team, a division and `ic` of `20x40x5x10`. Every update carries seven noisy readings, and one in
a thousand is a move. Each run's final summary is checked against one worked out from scratch.

Figures are nanoseconds for one update, with its share of the reads of the top unit. Each is the median of three
invocations, which each give the median of five runs of 200,000 updates. With the machine busier, figures were up to
about twice these.

| devices | order | no read | read each second | read each update | from scratch |
| ---: | --- | ---: | ---: | ---: | ---: |
| 50 | random | 219 | 255 | 434 | 4,416 |
| 2,000 | random | 273 | 325 | 522 | 178,068 |
| 40,000 | random | 902 | 1,501 | 3,045 | 3,755,637 |
| 50 | round robin | 208 | 241 | 601 | 4,397 |
| 2,000 | round robin | 264 | 307 | 1,548 | 179,687 |
| 40,000 | round robin | 528 | 797 | 2,156 | 3,726,698 |

With 800 times the devices, an update costs 2.5 to 7 times as much, and a summary from scratch 850 times. Read each
second, a division's summaries take 0.07% of a core, and `ic`'s 3 to 6%.

## What the figures do not say

- **It is not flat.** From 50 to 2,000 devices the path grows from two units to three. The step to 40,000 is larger
  than one more unit explains. The likely cause is that the rows no longer fit the cache, as random order suffers most;
  cache misses were not counted.
- **One read is not constant.** After a second in which everyone reported, nearly every crew is marked, and a read of
  `ic` visits nearly every row. By the difference between the first two columns, that read takes 11 to 24 ms.
- **For the top unit alone, read once a second, recomputing is cheaper:** 3.8 ms a second at `ic`, against 32 to 60.
  The rollup pays for itself by having every unit's summary, and current digests, whenever one is asked for.
- Round robin was expected to be the worst order, as the device that reports always holds the oldest time heard. With a
  read after each update it is, up to a division. At `ic` random order is worse. A first guess blamed the benchmark's
  equal starting times; making them differ changed nothing.

## Updating in place

Nearly every update changes only readings, so it no longer takes the row out, or touches capabilities and digests. On a
quiet machine the first column is now 91, 146 and 793 ns in random order, and 85, 124 and 345 ns round robin. The table above
was taken on a busy one, so the two don't measure the gain. Small units are cheap enough that the step to 40,000 is now the
larger in proportion. Rows and totals in flat arrays would be the next thing to try.

## How it is checked

`crates/crdt/tests/rollup.rs` compares every unit with a summary from scratch, on 1,000 random uneven trees with random
roots, after updates, moves in and out of the root, and reads of single units. With the mark for a retreating maximum
taken out, it fails.

## Healthy units looked 30 s old

Each hop fixed a watermark and claimed it 5 s later, so three hops made 26 to 35 s. No measure showed it, since the checker dates
a summary by its tally; a look at the console did. A hop now rests first, and claims as soon as the news before it is acknowledged.

## A mover's last events, twice

Seed 8273 had `ic` count 26 more events than had been sent, and 14 of 300 variants did likewise. A division that had yet to hear
of a move still counted the mover. `ic` took away its own row of it, which was older than the division's, and the rest was counted
again in the new division. I found no way to know the division's figure. Using rows during every such dispute would make about
2% of divisions' summaries several seconds older at full size, by my estimate. So only the sum over divisions does, and none of the 300 fails.
