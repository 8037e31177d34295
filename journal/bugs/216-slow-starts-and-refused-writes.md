Status: open

# A start read every row first; an unreadable part silences a node; a refused write can come back

## Found by
The journal's own K10, K20 and K21.

## How it showed
- K20: `ic` took 62 s to start on four days of data, and took no mayday or order meanwhile.
- K21: with a sector that never reads, a node waits 20 s before it salvages, and answers nothing.
- K10: a write whose sync failed is refused, but is there after a power cut if the disk had written it after all.

## Cause
The check of every row came before the node's start, and the node then reads every track of every device's every start. The wait is for a disk that may recover.
The commit that wipes out a refused one needs a sync too, on the disk that is failing them.

## Fix
A store of 8 MiB or more is checked on a thread of its own, which a start waits 5 s for. Damage that it finds later stops the node and is salvaged, as any other is.

For a season, a real store of `ic` in an incident of 40,000 devices was given copies of one real track and one real critical event, under new ids: two starts
a day for each device for 120 days, with two critical events in each. That is 9.6 million tracks and 19.2 million events, in 3.45 GB, with no
telemetry history, orders or clearings. The time is until an order was saved, in one run each of a development build, with the file
just written, on 32 shared cores:

| | time | load average |
| --- | ---: | ---: |
| before | 50 s | 51 |
| after | 32 s | 73 |

A start no longer reads the tracks of old starts. On a whole season that took it [from 61 s to between 2.1 and 3.4 s](../day-120.md) on a busy machine, where 2 s are asked for. K21 is open.

Catching up no longer waits for [those who have gone](../lists-of-the-gone.md), and a device drops their changes to the tree. A unit still holds those of its own division, and a post holds all.

For K10, a write is refused only if the commit that wipes it out has been synced. Otherwise the answer is the new error `outcome_unknown`, which the clients treat like a lost reply.
That holds too for a file system that finds only at a sync that it is full. It replaces an expected failure which wanted the write gone, as no program can make a disk forget what it has written while every sync fails.

## What failed
- K21: a salvage at once would lose for good what a bus reset gives back in seconds. Taking maydays meanwhile needs a second store, and a merge of the two.
- K10: no record of the refusal can be saved on that disk. Holding the reply until the wipe is synced would hang every write on a file system that finds at a
  sync that it is full.

## Cost
A large store runs for a while before its check has ended. Rows that are read meanwhile are checked, but one that is missing is not yet noticed. The log can't start again during the check.

## Test
`a_large_store_takes_commits_while_it_is_checked_and_its_damage_is_still_found` in `crates/store/tests/damage.rs`, and `crates/store/tests/refused_write.rs`. `hostile_disk::a_start_reads_no_more_rows_after_many_starts_of_a_device` and `season::attic` cover the tracks. Expected to fail:
`open_a_sector_that_never_reads_again_keeps_no_mayday_waiting` in `crates/cli/tests/failing_disks.rs`, and
`hostile_disk::open_a_start_reads_no_more_rows_after_many_units_have_come_and_gone`. That one counts rows and not seconds: a start still reads all that was ever added and retired.
`season::attic::open_an_emptied_radio_fetches_no_more_after_many_have_gone_home` counts 3,863 bytes after 10 radios have gone, and 13,692 after 200, of whom 70 are not yet listed as gone.
`open_crews_that_have_gone_home_cost_no_node_more_memory`, in `crates/sim/tests/memory.rs`, counts each node's heap after 20 radios have gone, and after 300.
