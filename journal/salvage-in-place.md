# A salvage reads the damaged store where it lies

## The problem

A salvage was a copy, and on a full disk its only room was the reserve. One fix after another had added a rule about what to give up when the copy did not fit.
There were four sizes of copy, a move that erased the damaged store as it went, a rule that forbade that move on a radio, and a rule that deleted the damaged store.
Four bugs were left, and each came from one of those rules:

| bug | what was given up |
| --- | --- |
| [2740](bugs/2740-many-criticals-block-a-salvage.md) | every order and mayday, as even the smallest copy did not fit |
| [2741](bugs/2741-move-erases-a-radios-record.md) | the end of the record, to keep half of the reserve |
| [3009](bugs/3009-salvage-drops-unsent-messages.md) | a radio's unsent messages and answers, which stayed in a store that nothing read |
| [3010](bugs/3010-salvage-beside-a-busy-writer.md) | every row that had yet to be moved, when another program took the freed room |

They share one assumption: that the node can start only on rows that are in the new store.

## The options

Only the last was built. The others were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Move the rows, and wait when the room runs out | It loses nothing, but the node refuses maydays while it waits. That is 2740 again |
| Start on the rows that have been moved, and merge the rest later | The node would answer without rows that it has. The later merge must join each kind of row with what the node has written since, and renumber the inbox, the messages and the record a second time |
| Build the new store inside the damaged file, by giving its pages to SQLite's free list | No other program could take that room, and it would work on FAT. But it edits SQLite's own structures, and after a crash old and new pages are in one file |
| **Read the damaged store as a layer below the new one** | The node has every sound row from its first moment, so the copy is never urgent and may stop anywhere |

## The rule

A read looks in the new store first, and then in the damaged one. A deletion leaves a row that hides the older one. The move copies rows in the order of their keys, and saves
its place with each batch. It erases a page only when all of that page's rows are saved, and only if the disk is short of room. It never takes the last half of the reserve.

- **The mending is a layer too, in memory.** I first planned to save it before the node starts. But one lost line of the inbox renumbers all the later ones, which need not fit either.
  So each start works it out again until it has been saved, and nothing is erased before then. It must therefore be a function of the rows.
- **The saved place has the sum of the hashes of the rows that are left.** A start that finds another sum treats the store as damaged. That covers a sector that fails later, and a person who deletes `data/draining` to make room.
- **A second damage adds a layer.** There is no other case for it. A move that an earlier release left unfinished is taken up the same way.
- **Telemetry is kept too.** Room no longer decides which rows are kept. Rows are left out only if the node can't start on them, and then nothing is erased.

## What failed

With 160 KiB of reserve, a post refused its first evacuation. The first batch after a salvage has a vital row, so 66 kB of the record's index went with it. That fitted in the log,
but the log could then never be folded, and each try took what the reserve gave. The old salvage had hidden this by dropping the record to make room.
A node that is salvaged on a full disk now starts as one whose writes have been refused, so it holds the record's rows back until there is room.

## What it costs

A salvage with room reads the damaged store three times, and folds the log after each batch. Here is one of 200 MB, until the node answered. The machine was overloaded, and the new code was a build with debug assertions, so the gap is overstated by an unknown amount.

| | time in three runs | processor time | peak memory |
| --- | --- | --- | --- |
| `431e3c65`, release build | 5.1, 6.4 and 7.0 s | 2.2 to 2.9 s | 25 MB |
| now | 11.8, 15.1 and 15.8 s | 4.6 to 5.1 s | 37 MB |

The move could go on behind a running node, which would then start after two readings. That needs a lock between erasing and reading, and was not built. So a move that has stopped goes on only at the next start.
Until then the node keeps the first and last key of each page that is left in memory, and deleting an old row frees no room.

## What is left

- A new store needs up to 64 KiB. With less, the node runs as on an empty disk, says so, and erases nothing.
- A program that takes every block the moment it is free gets whatever the reserve gives, with or without a salvage.
- If the program or the catalogue changes while the mending is still unsaved, the mending may differ. The start then salvages both layers again. That [could lose lines of the inbox](bugs/3301-upgrade-during-an-unsaved-salvage.md) until the mending ceased to renumber them.

## Tests

`crates/cli/tests/failing_disks/every_point.rs` replaces `fsync`, so its faults come at the same points in every run. For a radio's pages and a unit's, it tries each amount of room from 100 to 800 KiB in steps of 4,
a crash at each sync, and another program that takes all the free room at each sync, once or from then on. Each time, the store must have just the expected rows. `little_room.rs` does the like with real nodes.
