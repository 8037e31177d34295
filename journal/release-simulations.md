# The bad days and the season, before the release

## The problem
The scenarios for a changing tree and for bad days had only been run shortened. We needed to know which goals the release meets, and whether to spend the last hours on speed.

## What we ran
Each file ran once in the simulator, on the new seed 41001. The results are among [the figures of that time](earlier-figures.md#bad-days). The goals ask for three seeds, so even those that are met are not proved.

| p99, s | `ab17874`, on other seeds | now |
| --- | ---: | ---: |
| `ic-restarts`, confirmed | 46 to 59 | 2.0 |
| `ic-mid-shift`, confirmed on its own disk | 22 to 25 | 2.0 |
| the same on an empty disk | 205 | 9.0 |
| `ic-stays-stale`, confirmed | 96 to 102 | 2.4 |
| `ic-restarts`, picture | 78 to 80 | 61 |
| `long-notices`, applied | 35 to 36 | 35 |
| `old-shift`, applied | 13 to 15 | 14 |
| `uplink-fails`, confirmed | 18 | 22 |
| `division-restarts`, position's age | 57 to 60 | 67 |
| `division-dead`, position's age | 79 to 83 | 122 |
| `division-off-and-on`, missed orders | 2.5 to 2.8 | 6.3 |

The gains are those of the [early roll call](muster.md) and of comparing all tiers at once. They were not timed apart at this size.
The last four rows are worse, and were not traced. `division-off-and-on` met its goal before, so it is the first to look at.

`together.toml` has the full incident on nets, with a deputy and a shift change. It took half an hour on 14 threads. No order or event was lost, but 222 nodes were not ready after 120 s, and three devices were still catching up after 60 quiet seconds.
`tenfold.toml` and `reference.toml` were not run, for want of CPU time.

## What we chose
We did no speed work. Wrong answers were still open, and the outside check found more, which come first.
Drafts for the two worst waits of an evacuation are in the history, and have never been compiled: `f04bd884` for a backlog, and `cc368e38` for a failing uplink.
