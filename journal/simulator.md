# The simulator

## The problem

One seed must give one result on any number of threads. `reference.toml` (44,821 nodes, 84 million events) must run in
20 GiB and faster than real time. A small scenario must take well under a second, so that thousands of seeds can run.
And what `sim` measures must be comparable with what `drill` does.

## Decisions

**One conductor for both drivers.** Load, faults and observers are a state machine that gives actions and takes
outcomes. A driver only carries them out, so a difference between the two reports lies in the nodes' surroundings.

**Conservative windows.** The quickest packet on a reference link takes 31 ms (11 ms of air for its headers, and 20 ms
of delay), so nodes can run side by side for that long. Optimistic stepping was not tried: it needs a node that can be
rolled back. Shards depend on the tree alone, and every node and link has its own random stream, so threads can't affect
the order of anything. A test compares whole histories from one thread and three.

**A shard is a few whole strike teams.** At first nodes were dealt out in turn, so nearly every packet crossed shards,
through one thread and a window late, which also halved the longest window. Now a shard carries its own packets, and one
thread carries the few between shards. A link lives in one place with both its directions, as in half duplex they share
air time. [Scale](scale.md) has the measurements.

**Clients get no lookahead.** A long-poll would be answered and renewed within one instant. Giving calls a latency of a
window would have added that to every measure. Instead a reply is stamped with its true time, clients react when the
window ends, and the recorder holds records for a second to sort them. `drill` needs that sorting too. The window is
capped at 10 ms to keep polls on the line, and at 30 ms where there are many shards. That can only make a confirmation or
a mayday look later, by less than a window.

**Links follow what a device has saved,** not what it was asked to do, or a refused move would strand it. A device with
a lost disk names a crew that it can't reach. Moving its links there would teleport it, so its user places it again.

**Disks are sorted 1 KiB pages,** with 6 bytes of overhead for each entry. This was reasoned, not measured: a map of two
vectors takes about 100. Disks in one shard share the pages that come out the same.

## First measurements

The real node did not exist yet. These runs used a throwaway node that saves each event, sends one frame for it and a
heartbeat each second, and floods orders by blind repetition. It has no crypto and refuses reads of rosters, positions
and summaries. So they show the cost of the test bench, and are a lower bound. The machine is a 32-core AMD EPYC VM
that was shared with compilers (load 4 to 19). Each figure is a single run, in wall seconds.

As a check of the clock: four hops of a 158 B packet with one repeat take 4 × 83.2 + 63.2 = 396 ms, and with 30% loss
the median order needs one repeat. The report gave a median `applied_ms` of 396.

2,242 nodes, 30 s of load, in the first version, which woke the threads twice a window:

| threads | glibc malloc | mimalloc |
| --- | --- | --- |
| 1 | 3.2 | 2.5 |
| 4 | 2.2 | 1.7 |
| 16 | 12.0 | 7.7 |

I had expected spare threads to be harmless. Most of the 16-thread profile was the kernel's scheduler: a window holds a
few hundred events, and waking a thread in this VM costs more. The default is now one thread for each 500 nodes.

44,821 nodes, 60 s of load and 60 s of quiet, with the real checker:

| version | allocator | 8 threads | 32 threads |
| --- | --- | --- | --- |
| first | mimalloc | 64 | 71 |
| checker on its own thread; one wake a window; shards fill their own heaps | mimalloc | 28 | 46 |
| the same | glibc | 88 | |
| the same, with records sent back to be freed by the thread that made them | mimalloc | 29 | |
| | glibc | 88 | |
| without that, with glibc's huge pages and a thread cache of 4,000 | glibc | 93 | |

The first version was bound by its one serial thread, whose time went to cache misses spread over the links, the heaps,
the load generator and the checker. I guessed that glibc lost its time on the checker's thread freeing the conductor's
records. Handing them back changed nothing, and was taken out.

Peak memory was 1.0 GiB after 60 s of load and 1.8 GiB after 240 s. That is 116 B an event, which extrapolates to
10 GiB for all of `reference.toml`. A quarter or so is the throwaway node's disk.

2,000 swarm seeds took 4.8 s on 12 threads, with no failure of the bench itself.

[Scale](scale.md) goes on from here, with the real node.
