# The store

## The problem

A node needs ordered scans and an atomic, synced batch. A device commits about once a second and has, for its whole
process, 4 MiB of private memory, 0.2% of a core and 16 KiB of flash writes for each event. A division commits about
2,000 puts and as many deletes a second, in 32 MiB and 3% of a core. Damage must never be read as true, and a full disk
must not end the process.

## What was measured

The program is `crates/store/compare/run` in commit `e4dea5f`. Each store ran once, in its own process, twelve at a
time, on a shared 32-core AMD EPYC virtual machine with ext4. Caches were set to 64 KiB where a store has one.

- **Device:** 20,000 rows held; 2,000 commits of one 60 B put at a rising key, half of them with a put or delete elsewhere.
- **Division:** 400,000 rows held; 300 commits of 2,000 puts and 2,000 deletes.

The stores are redb 5.0.1, LMDB through heed 0.22.1, fjall 3.1.13 (`fjall:MEMTABLE_KIB`) and SQLite 3.55.0
(`sqlite:PAGE_BYTES:JOURNAL:CHECKPOINT_KIB`). `append` is the floor: a file that is only appended to and synced. Bytes are
`write_bytes` from `/proc/self/io`. Memory is the peak of private pages in `smaps`, less the program's own file. Syncs
count calls of `fsync` and `fdatasync`, so they miss a write through an `O_DSYNC` descriptor, as LMDB makes.

| store | load | KiB a commit | syncs a commit | CPU µs a commit | memory KiB | threads | disk KiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| append | device | 4.1 | 1.00 | 152 | 180 | 1 | 1508 |
| fjall:256 | device | 4.2 | 1.00 | 174 | 2040 | 2 | 3552 |
| fjall:8192 | device | 4.1 | 1.00 | 177 | 4356 | 2 | 2084 |
| lmdb | device | 30.6 | 1.00 | 288 | 2024 | 1 | 1804 |
| redb | device | 36.7 | 1.00 | 494 | 400 | 1 | 1736 |
| sqlite:1024:wal:256 | device | 6.8 | 1.03 | 210 | 352 | 1 | 2092 |
| sqlite:1024:wal:64 | device | 7.5 | 1.11 | 221 | 352 | 1 | 1892 |
| sqlite:2048:wal:256 | device | 8.5 | 1.04 | 211 | 328 | 1 | 2160 |
| sqlite:4096:truncate:0 | device | 28.9 | 5.00 | 676 | 336 | 1 | 1848 |
| sqlite:4096:wal:256 | device | 11.5 | 1.07 | 223 | 372 | 1 | 2144 |
| sqlite:4096:wal:4000 | device | 10.8 | 1.00 | 208 | 368 | 1 | 5864 |
| sqlite:512:wal:256 | device | 6.1 | 1.02 | 213 | 360 | 1 | 2072 |
| append | division | 156.3 | 1.00 | 1544 | 772 | 1 | 72664 |
| fjall:256 | division | 856.7 | 1.80 | 11680 | 41820 | 2 | 81060 |
| fjall:8192 | division | 579.7 | 1.39 | 8756 | 58220 | 2 | 82376 |
| lmdb | division | 369.2 | 1.00 | 2197 | 33392 | 1 | 32580 |
| redb | division | 207.2 | 1.00 | 6532 | 1048 | 1 | 30984 |
| sqlite:1024:wal:256 | division | 792.6 | 4.00 | 10390 | 820 | 1 | 34124 |
| sqlite:1024:wal:64 | division | 792.6 | 4.00 | 10537 | 828 | 1 | 34116 |
| sqlite:2048:wal:256 | division | 766.2 | 4.00 | 7844 | 820 | 1 | 35448 |
| sqlite:4096:truncate:0 | division | 520.4 | 17.37 | 8540 | 1172 | 1 | 34268 |
| sqlite:4096:wal:256 | division | 800.8 | 4.00 | 7512 | 840 | 1 | 34692 |
| sqlite:4096:wal:4000 | division | 592.9 | 1.27 | 6454 | 840 | 1 | 38684 |
| sqlite:512:wal:256 | division | 783.7 | 4.00 | 13093 | 864 | 1 | 33884 |

## The choice: SQLite with a write-ahead log

It is the only one inside both budgets, so there was no case for a log of our own.

- redb and LMDB copy a path of pages for each commit: 37 and 31 KiB, twice the flash budget. redb was the best on the
  division's writes, with memory close to SQLite's.
- LMDB's map counts as private memory, and grew with the file.
- fjall writes at the floor, but took 2 MiB on the device and 41 MiB on the division with a 256 KiB memtable. I did not
  look into where that memory goes, and other settings might lower it.
- SQLite's rollback journal costs 29 KiB and five syncs.

Devices get 1 KiB pages, which write 6.8 KiB against 11.5 and leave room for batches that touch more of the tree. Units
get 4 KiB pages, which take 28% less CPU on large batches. The `unix-excl` VFS keeps the log's index on the heap.

## Checksums

SQLite does not check a page's contents. A hash in each row finds a changed value, but not a row that has vanished or
come back, as when damage cuts the log short after part of it was folded into the main file. So each commit also updates
the sum of all the hashes, and opening a store adds them up again. With both, from
`cargo run --release -p echelon-store --example wear`, whose commits run back to back:

| load | KiB a commit | CPU µs a commit | anonymous memory KiB | time to open |
| --- | --- | --- | --- | --- |
| device | 8.5 | 115 | 412 | 19 ms |
| division | 644 | 8,746 | 1,104 | 138 ms |

A log that is cut short cleanly reads as an earlier commit. That is an old disk, which any start may be. Opening takes
time in proportion to the store; a season's store at `ic` has not been measured.

## What I had wrong

- **Back-to-back commits flatter the CPU figure.** At one commit a second in the daemon, round a stand-in node, the
  store's thread took 504 µs for each, not 115, with the machine's load average near 12. That is a quarter of a
  device's budget. A trace shows three reads, four writes and one sync for a commit, so I put it down to cold caches and
  waking up.
- **A failed commit can come back.** When the sync fails, the batch is already whole in the log, and a restart finds
  it, although the client was told that nothing was saved. The store now writes an empty commit over it. The test in
  `tests/failing_disk.rs` fails without that. A power cut while the disk is still failing its syncs could yet keep the
  refused batch, whole.

## A log that grows

In a drill of 2,242 processes on a busy machine, the commit of an order took 215 to 295 ms at the median in each node's first
minute, and 5 to 26 ms afterwards. That minute ends when the log is first folded. Until then each commit lengthens the file, and
its sync must also record new blocks. SQLite deletes the log when it closes, so this follows every clean start too.

`Store::open` now lengthens the log with zeros, to a quarter more than its length at a fold: 320 KiB on a device. Seven of the
next eight early orders that were traced took 6 to 14 ms, and one 181. `fallocate` was not tried, as the first write to each block would still change the
file's record. The zeros go in 4 KiB at a time, so that the kernel caches the file in small pieces. A device's wear for each event
stayed at about 12 KiB.

A C program that appends and syncs in 2,000 files at once showed no such cost, so the cause is inferred from the cure.

## Reads that fail, and stores that are damaged

SQLite turns a read's `EIO` into `SQLITE_CORRUPT`. The node used to answer that by moving its store aside and starting empty, so one
failed read could hide the only copy of a mayday. `crates/cli/tests/failing_disks.rs` shows it, with a library that makes `pread` fail.

Now there are three steps, and each is taken only if the one before has failed: read again, check the whole store, and salvage.
A disk that is failing its reads gets 20 s before a salvage, because a salvage loses what it can't read. A longer wait would save more from a
slow bus reset, but the node can't take a new mayday meanwhile.

There were three ways to get rows out of a damaged file:

| Way | Why not, or why |
| --- | --- |
| SQL that seeks past the bad part | It needs the file's header, the schema and every page above a row. One bad sector at the root loses everything |
| SQLite's recovery extension | It is not in the amalgamation that `rusqlite` bundles |
| Reading the cells of every page ourselves | Chosen. Each row has its own hash, so it needs no other page to vouch for it. It takes about 130 lines |

In a test that spoils each page of a store in turn, none costs more than the rows in it. Trying every byte offset would also
survive a spoilt page header, but would read users' text as possible rows, so only the cells that a page lists are tried.

A salvaged store is an old disk with holes in it. The node already allows for an old disk, so `Node::mend_salvaged` only has to close the gaps
in the numbered tables, and make each track list the critical events that are really held. `crates/sim/tests/salvage/` drops a third of the rows at random and checks
that the rest comes back. The new store replaces the old only after a node has started on it.

What I had wrong:

- **A damaged log was silent.** SQLite takes the first bad frame for the end of the log, and a device that was killed has its newest events only there. A bad
  frame usually is the end, after a power cut or a refused commit. But SQLite only continues a commit that it has synced, so a commit
  beyond the bad frame that is itself continued proves damage. The store now looks for that before it lets SQLite open the file. Damage in the last commit still
  looks like a power cut.
- **Passing the checks did not mean that a store could be written.** One flipped bit in the header makes it read-only, and once a failed write no longer
  condemned a store, that node would have refused writes for ever. The check now tries a write that changes nothing. `BEGIN IMMEDIATE` was not enough,
  as SQLite quietly makes it a read.
- **Checking again found nothing** while the writer's cache still held the sound page. Each check now starts with an empty cache.

## Room for a full disk

A full disk refused maydays along with telemetry. The store now keeps a file of reserved blocks, and a batch with anything but telemetry in it
may take them, a sixteenth at a time, so that whatever filled the disk can't take the rest. After each piece the log is folded and starts again,
so the room goes to rows and not to the log. Telemetry is refused until the reserve is whole. On a full 4 MiB tmpfs, a device saved an order, an answer, a
cancellation and 602 maydays, across two restarts; the test stops there, and I have not measured how many more would fit.

Free pages inside the database would be safe from other programs, but SQLite can't keep them from telemetry. Trimming old telemetry to make room
would lose history over a fault that may last a second.

A unit's batch carries all that is unsaved, which after a while on a full disk is up to 32,768 entries of telemetry. Each mayday would have spent the reserve on those. So after
a refusal, a vital batch leaves the backlog for the next.
