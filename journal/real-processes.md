# Real processes against the simulator

All runs are on an otherwise idle 32-core virtual AMD EPYC with one ext4 disk. Times are in ms, for the label `everyone`.

## Against the baseline

`echelon drill --seed N scenarios/division.toml`, alternating between `baseline` and `de4fb0a`, each with its own drill.
The seeds were new, and every run kept every promise. Each cell is the p99 for seeds 301, 302 and 303.

| measure | `baseline` | `de4fb0a` | `de4fb0a`, simulated |
| --- | --- | --- | --- |
| applied | 949, 867, 795 | 642, 657, 642 | 421, 405, 414 |
| confirmed | 1,547, 1,634, 2,419 | 1,221, 1,470, 1,432 | 874, 920, 1,091 |
| last confirmed | 4,018, 7,648, 5,261 | 1,258, 1,679, 1,432 | 5,631, 5,019, 4,911 |
| critical event | 3,221, 3,723, 3,697 | 1,282, 1,325, 2,065 | |
| position's age | 31,759, 33,250, 31,443 | 14,163, 13,627, 14,029 | |
| summary's age | 17,681, 18,866, 17,879 | 2,663, 2,292, 3,094 | |
| first order after a return | 3,221, 2,502, 2,277 | 872, 911, 724 | |
| picture after a return | 21,323, 25,408, 23,464 | 6,927, 7,036, 7,533 | |
| a division's CPU, % | 5.9, 6.3, 6.2 | 6.9, 7.2, 7.1 | |
| a device's memory, MiB | 2.9, 2.8, 2.8 | 3.5, 3.6, 3.6 | |

The last two got worse. The simulator's last confirmations are far slower than the drill's, for a reason not traced.

## Why the drill is 230 ms slower

An order reaches 2,000 devices within some tens of milliseconds, and here they share 32 cores and a disk. We had blamed
the disk. These runs are of the same scenario cut to 100 s, at `ed83511`, once each on seed 201:

| variant | applied p50 | p99 | confirmed p99 | emulator late, p99 | cores' wait for the host, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| simulated | 285 | 379 | 944 | | |
| the log folded inside a commit, as before | 471 | 663 | 1,156 | 65 | 4 |
| the log folded in a lull | 456 | 703 | 1,229 | 66 | 6 |
| that, with `fdatasync` for `fsync` | 485 | 705 | 1,211 | 77 | 59 |
| that, on seed 202 | 517 | 838 | 1,319 | 171 | 84 |
| that, on a tmpfs | 424 | 932 | 2,227 | 348 | 570 |

With no disk at all the median was still 140 ms above the simulator's, though the host was taking the cores away in that
run. So the disk is the smaller part, and the rest is probably the wait for a core. It was not profiled. The last two runs
also broke `converged`, by a fault in presence that has since been fixed.

- **Folding the log in a lull** was my guess for the p99: one commit in sixty took four syncs. It made no difference
  that these runs could show, and the commit that added it claims more than is known. It stays, since a test shows one
  sync for every commit, and a sync on a radio's card is slower than here.
- **`fdatasync`** (`-DHAVE_FDATASYNC`) wrote as many blocks and gained nothing. It was dropped.
- **The nodes' priority.** I lowered it from 20 nodes a core, where it had been 100, so that the emulator goes first.
  That worked on the emulator, and the one direct comparison (100 s, seed 201, `de4fb0a`) says that it cost the orders:

  | nodes' priority | applied p50 | p99 | confirmed p99 | emulator late, p99 |
  | --- | ---: | ---: | ---: | ---: |
  | the drill's own | 455 | 584 | 1,141 | 25 |
  | the lowest | 514 | 673 | 1,262 | 2 |

  The full runs above have the lowest. On the strength of that one pair, `CROWDED_NODES_PER_CORE` is back at 100. Full runs of
  both are the first thing to do, and then a lower priority for devices alone.
