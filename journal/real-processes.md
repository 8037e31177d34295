# Real processes against the simulator

All runs are on a 32-core virtual AMD EPYC with one ext4 disk, which ran nothing else unless a section says so. Times are in ms, for the label `everyone`.

## Against the baseline

`echelon drill --seed N scenarios/division.toml`, alternating between `baseline` and `3afe841`, each with its own drill.
The seeds were new, and every run kept every promise. Each cell is the p99 for seeds 8201, 8202 and 8203. The last column
is from an earlier comparison, on seeds 301 to 303, when the nodes ran at the lowest priority.

| measure | `baseline` | `3afe841` | `de4fb0a` |
| --- | --- | --- | --- |
| applied | 933, 734, 830 | 677, 607, 608 | 642, 657, 642 |
| confirmed | 1,429, 1,359, 2,197 | 1,289, 1,132, 1,333 | 1,221, 1,470, 1,432 |
| last confirmed | 6,234, 5,204, 5,998 | 3,193, 1,544, 1,361 | 1,258, 1,679, 1,432 |
| critical event | 2,602, 4,402, 4,704 | 866, 1,052, 1,119 | 1,282, 1,325, 2,065 |
| position's age | 30,526, 32,085, 32,142 | 11,630, 13,063, 12,788 | 14,163, 13,627, 14,029 |
| summary's age | 17,076, 17,527, 18,705 | 2,077, 2,178, 2,979 | 2,663, 2,292, 3,094 |
| first order after a return | 3,773, 2,965, 844 | 955, 1,261, 1,449 | 872, 911, 724 |
| all waiting orders | 4,735, 4,612, 4,914 | 4,744, 4,871, 5,033 | |
| picture after a return | 23,267, 27,488, 25,049 | 6,279, 4,692, 6,318 | 6,927, 7,036, 7,533 |
| critical events after a return | 1,601, 6,709, 7,735 | 2,334, 4,191, 3,098 | |
| a division's CPU, % | 6.1, 5.7, 6.4 | 6.0, 6.0, 6.0 | 6.9, 7.2, 7.1 |
| a division's memory, MiB | 15.2, 15.8, 15.2 | 23.0, 23.3, 23.4 | up to 10.7 |
| a device's memory, MiB | 2.7, 2.8, 2.8 | 2.6, 2.6, 2.7 | 3.5, 3.6, 3.6 |
| a device's air, B/s | 752, 734, 806 | 617, 609, 636 | about 630 |
| emulator late | 110, 87, 112 | 23, 21, 20 | |
| core-seconds taken by the host | 19, 6, 25 | 16, 22, 6 | |

The large gains are in what goes up the full link: critical events, positions and summaries. Orders gained a quarter, and
some of that may belong to the drill, whose emulator is now less late. The wait for all the orders that a team missed gained
nothing, nor did a division's CPU. The first order after a return was slower on one seed, and the critical events on another.

A division's memory got worse. It doubled between `06160ac` and `fcf2205`, probably when `b02c9d5` gave divisions mimalloc and
huge pages to save CPU. [They saved little](#a-divisions-processor-time), and are gone.

The simulator's last confirmations take over 5 s, as `baseline`'s do here. One order falls at the moment that two teams
return, so that figure probably depends on which side of the return it lands.

## When the host takes the cores

An hour before those runs, the same comparison was made between `06160ac` and `fcf2205`, and it said little about either. The
virtual machine was idle but its host was not. Here are the six runs, in order of how long the cores waited for the host:

| commit, seed | core-seconds taken | emulator late, p99 | applied p50 | p99 | confirmed p99 | division, MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `fcf2205`, 8103 | 31 | 24 | 457 | 619 | 1,269 | 23.1 |
| `06160ac`, 8103 | 209 | 37 | 472 | 751 | 1,410 | 11.0 |
| `fcf2205`, 8102 | 872 | 182 | 700 | 1,484 | 2,294 | 23.2 |
| `06160ac`, 8102 | 1,418 in 95 s | | | | | |
| `06160ac`, 8101 | 1,566 | 260 | 654 | 1,655 | 2,803 | 9.8 |
| `fcf2205`, 8101 | 4,275 | 502 | 1,836 | 7,517 | 9,966 | 35.3 |

The p99 follows that order exactly, whichever commit ran. The medians of the two sides alone would have shown a regression of
23%. So a drill's figure needs the stolen time or the emulator's lateness beside it. The five runs that finished kept every
promise. In the sixth the drill itself ran out of open files, which was not traced.

## Why the drill is slower: a wrong answer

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
run. So I took the disk for the smaller part, and the wait for a core for the rest. That was wrong: see the next section.
The last two runs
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

  On the strength of that one pair, `CROWDED_NODES_PER_CORE` is back at 100, as in the full runs of `3afe841` above.

## Why the drill is slower: the disk

`division.toml` cut to 60 s, with 11 orders and no ridge, at `f825097`. The runs on the disk and on a tmpfs alternated, and
the host took 4 to 144 core-seconds from each. Each cell is for seeds 201, 202 and 203.

| | applied p50 | p99 | confirmed p50 | p99 |
| --- | --- | --- | --- | --- |
| simulated, with syncs of 1 ms | 285, 251, 289 | 378, 367, 416 | 717, 653, 712 | 951, 770, 1,047 |
| real, `--dir /dev/shm` | 317, 289, 305 | 442, 393, 442 | 723, 712, 705 | 911, 939, 814 |
| real, on the disk | 430, 458, 448 | 575, 589, 569 | 882, 911, 910 | 1,056, 1,198, 1,206 |

With no disk, the p99 for orders is 6 to 17% above the simulator's. The disk adds 130 to 200 ms, because 2,000 devices that
would each have a card share one queue. A C program whose 2,000 threads each overwrite 4 KiB of their own file and sync, all at
once, waits 108 to 138 ms at the median and 141 to 177 at p99 (on a machine in light use). `fdatasync` gave 106 to 118, 16 KiB
no more than 4, and `O_DIRECT` with `O_DSYNC`, which SQLite can't use, 83 to 88. An order already takes one sync on each device, so
nothing that keeps it durable will close that gap here. The published runs stay on the disk.

### What a trace found on the way

A temporary patch timed each device's steps, from the kernel's stamp on the order's packet to the drill's reading of the reply.
Other work kept the machine's load average at 30 to 120, so these show where to look and no more.

| step | median | what was done |
| --- | --- | --- |
| wait for a core, at each of three wakings | 4 to 15 each | nothing |
| check the signature | 0.3 | nothing |
| commit, in a node's first minute | 215 to 295 | the log is [laid out at the start](store.md#a-log-that-grows) |
| commit, later | 5 to 26 | nothing |
| the reply, until the drill has read it | 5 to 390, by order | devices' clients have threads that share nothing: 1 to 4 |

The drill's clients ran in one pool of eight threads. In the 350 ms after orders arrived, `perf` showed them running for 2.6 s,
waiting for a core for 4.5 s, and blocked on each other's locks for 1.2 s, most of it in glibc's allocator. They now have a
runtime for every 64 devices, and mimalloc.

Both faults are worst when cores are short, and the idle machine gained much less than these figures suggest: see the last section.

- **Nodes at 8 more `nice`** halved the emulator's lateness (12 ms at p99, against 25 to 28). Orders had a p50 of 446 and 458
  against 434 to 438, and a p99 of 539 and 595 against 582 to 626. That is no clear gain, so the priority is unchanged.
- `SCHED_BATCH`, a lower priority for devices alone, and pinning each node to a core showed nothing through the noise.

## A division's processor time

It wakes about 230 times a second, receives 220 packets, sends 235, merges 2,000 events and commits 2.6 times. Its profile, on
the busy machine and without link-time optimisation:

| part | share |
| --- | ---: |
| decoding and merging events | 22% |
| the store's thread, and making its rows | 10% |
| sleeping and waking, in the kernel | 12% |
| sending and receiving, in the kernel | 8% |
| choosing and coding readings for `ic` | 7% |
| presence reports | 5% |
| opening and sealing frames | 5% |
| the drill's reads | 3% |

The rest is spread thin, and no function of ours has over 2%. **The target of 3% is still missed**, and no one change will meet it.

| tried | result | kept |
| --- | --- | --- |
| the system's allocator, for mimalloc and huge pages | 5.2 and 5.1% in 8.4 MiB, against 4.9, 4.6 and 5.0% in 20 MiB. Strike teams, whose allocator did not change, rose as much in those runs, which also had the lower priority | yes |
| the sweep keeps what it needs beside each track, and looks up no cursor | it was 5% of the profile. The simulator's reports are identical, and its time the same | yes |
| a core to itself, as I blamed caches that 2,000 processes keep cold | 4.9, 4.7 and 4.1%, against 4.9, 4.8 and 4.4%, on a tmpfs. On the disk it rose to 7.4%, perhaps as that core took the disk's interrupts | no |
| the program's code on huge pages | devices 0.192%, against 0.186% in the same run | no |
| looking for a backlog only when a routine comparison is due, and not at each poll of the uplink | not timed. The simulator's reports are identical on 27 runs | yes |
| fat link-time optimisation, in one unit | devices 0.181%, for twice the time to build | no |

A third run with the system's allocator lost 2,338 core-seconds to the host, and showed 8.7%. What is left to try changes the
protocol: fewer acknowledgments on 40 links, or fewer whole events at the division.

## What all that gained

The whole of `division.toml`, alternating between `9f524f3` and `abde034`, each with its own drill. The later commit also has
changes to the protocol. The seeds were new, and every run kept every promise. Each cell is for seeds 9301, 9302 and 9303, and
is a p99 unless it says otherwise.

| measure | `9f524f3` | `abde034` |
| --- | --- | --- |
| applied, p50 | 452, 469, 441 | 440, 413, 426 |
| applied | 703, 615, 564 | 660, 666, 596 |
| confirmed | 1,157, 1,139, 1,209 | 1,223, 1,178, 1,130 |
| last confirmed | 1,242, 1,297, 1,384 | 1,298, 1,956, 1,263 |
| critical event | 1,209, 1,496, 1,032 | 1,265, 1,059, 1,096 |
| position's age | 13,306, 14,180, 13,348 | 12,731, 13,820, 14,334 |
| summary's age | 2,839, 3,409, 2,358 | 2,932, 3,260, 2,986 |
| first order after a return | 986, 1,129, 755 | 1,720, 1,358, 1,165 |
| all waiting orders | 4,438, 4,702, 4,422 | 5,145, 5,969, 4,366 |
| picture after a return | 5,194, 5,547, 4,780 | 5,968, 5,444, 6,256 |
| critical events after a return | 3,421, 3,285, 1,116 | 1,860, 4,273, 1,691 |
| a division's CPU, % | 6.06, 6.03, 6.00 | 6.49, 6.10, 6.42 |
| a division's memory, MiB | 23.2, 21.9, 22.7 | 10.0, 10.4, 10.0 |
| a strike team's CPU, % | 0.67, 0.66, 0.65 | 0.68, 0.63, 0.69 |
| a device's air, B/s | 619, 614, 629 | 619, 609, 630 |
| emulator late | 24, 24, 21 | 38, 25, 30 |
| core-seconds taken by the host | 31, 27, 10 | 71, 23, 23 |

A division's memory more than halved, and the median order gained 12 to 56 ms. **The p99s for orders did not improve.** The
division's CPU rose by up to 7%, so mimalloc probably did save that much, and more than the faster sweep. I would still take
13 MiB over it: the CPU misses its target either way, and with mimalloc a division under stress has passed its 32 MiB.

The first order after a return is slower on all three seeds, by 230 to 730 ms, and the last on two. That was not traced. Each run
has only one return, of two teams, and the earlier comparison's 955 to 1,449 for the first order overlaps both columns.

## Against the baseline again

Alternating between `baseline` and `fd34110` on an idle machine, each with its own drill. Seeds 9701, 9702 and 9703 were new, and every run kept every promise.

| p99, in ms | `baseline` | `fd34110` |
| --- | --- | --- |
| applied | 922, 903, 892 | 577, 585, 612 |
| confirmed | 1,387, 1,502, 1,520 | 1,111, 1,155, 1,381 |
| last confirmed | 6,380, 6,555, 4,514 | 1,191, 1,434, 1,381 |
| critical event | 3,764, 2,657, 2,383 | 866, 1,200, 1,089 |
| position's age | 28,989, 33,598, 29,764 | 12,574, 13,458, 13,055 |
| summary's age | 15,635, 19,345, 16,583 | 2,177, 2,592, 2,589 |
| first order after a return | 1,708, 3,299, 955 | 829, 1,439, 1,089 |
| all waiting orders | 4,998, 4,731, 4,856 | 4,251, 5,014, 4,644 |
| picture after a return | 22,559, 27,978, 23,236 | 4,719, 4,704, 5,913 |
| critical events after a return | 6,492, 6,549, 1,732 | 1,808, 3,759, 2,899 |
| a division's CPU, % | 5.79, 6.15, 6.12 | 6.12, 6.15, 6.09 |
| a division's memory, MiB | 15.8, 16.9, 15.4 | 9.9, 10.1, 10.2 |
| a device's air, B/s | 740, 766, 769 | 610, 613, 625 |
| emulator late | 94, 124, 112 | 25, 26, 26 |

The old emulator was later by 70 to 100 ms, so some of the gain for orders is the drill's. The backlog of orders and the division's CPU have not
improved since the baseline. On seed 9703 the first order and the held maydays were slower than the baseline's; each run has only one return.

## One sync for an order

This was later undone, as its cost is [a bug](bugs/5011-a-lost-order-with-no-warning.md).

The fix of [203](bugs/203-commits-lost-in-silence.md) gave every commit a second sync, for the file that says where the log ends. An order waited for both on each radio.

`strace` on one device for ten seconds of a drill, and `perf` on 60 of them, gave this account of each second, with one event and a fifth of an order in it:

| | measured | floor | why the floor |
| --- | ---: | ---: | --- |
| wakings of the main thread | 9 | 4 | the client's call, the end of the sync, the crew's acknowledgment, and a second try for half of the frames |
| of those, by the timer | 6 | 1 | |
| packets sent | 4.1 | about 3 | two tries of each event at 30% loss each way, and an order's acknowledgment and receipt |
| syncs for each commit | 2 | 1 | |
| pages in an event's commit | 3 of 1 KiB, and the witness's block | one block of 4 KiB | |

No function had over 2% of the device's time, and two thirds of it was outside the kernel. That is the mark of cold caches: the cost is in waking, whatever is then done.

| option | gain | kept |
| --- | --- | --- |
| **Only a client's own write waits for the witness.** Any other batch writes it at once and syncs it within 3 s, which on a radio the next event does for nothing | below | yes |
| Telemetry does not wait for it either | about 7 KiB of flash for each event, by 203's figures | no. A test requires that a power cut can't take back the witness of a client's write, and that test is right |
| Both syncs at once | none here, by reasoning: the devices share one queue, and it would have as much to do. A power cut during a commit would also look like damage | no |
| A ring of blocks that holds each small batch, synced once, with SQLite synced later | by arithmetic, about 8 KiB for each commit, as SQLite still writes its pages | not built. It needs a new store format, and a salvage that trusts no order of writes in the log |

The cost: if the power is cut within 3 s of a batch that no client wrote, and that batch is damaged too, the node gives no warning. It is then an old disk, as any start may be, and its neighbours send the order again.

Timed in turn on an idle virtual machine of 32 cores, `35e4cbac` against `f345a845`, with `division.toml` cut to 100 s on 2,242 processes. Seeds 13101 to 13103 were new, and every promise held.

| ms | two syncs | one |
| --- | --- | --- |
| applied, p50 | 654, 637, 629 | 484, 507, 492 |
| applied, p99 | 817, 893, 808 | **909**, 782, 736 |
| confirmed, p50 | 1,178, 1,177, 1,187 | 990, 1,018, 1,053 |
| confirmed, p99 | 1,395, 1,505, 1,483 | **1,570**, 1,495, 1,279 |
| emulator late, p99 | 26, 24, 25 | 106, 97, 89 |
| core-seconds of waiting for the host | 6, 5, 5 | 59, 31, 15 |
| flash for each event, KiB | 19.6, 20.1, 20.1 | 18.7, 19.0, 19.1 |
| a device's share of a core, % | 0.24, 0.24, 0.25 | 0.23, 0.23, 0.23 |

The median gained 130 to 170 ms. I expected the p99 to gain as much, and it did not: one run of three was worse. The emulator is four times as late, so the likely cause is that the disk used to spread out the work of 2,000 devices,
which now all want the 32 cores at once. The host also took more from those runs, so that is not proved.
**The goals of 0.12% of a core and 8 KiB are missed.** The first needs fewer wakings by the timer, and the second the ring.
