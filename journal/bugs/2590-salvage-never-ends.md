Status: fixed

# 2590: A salvage could fill the disk for good

## Found by
A model that tested real processes at `6c00bc3d`. The first fix of [2065](2065-large-record-on-a-full-disk.md) caused it.

## How it showed
A salvage that moved the record never ended with 5 of 10 amounts of free room, and `ic` refused evacuations. `a63f5bab` took them with all ten.
With 1,500 orders on a disk of 4 MiB, we saw it with 2 of 9 amounts, and a third lost a part of the record.

## Cause
The new store took more room than the damaged one gave up, in two ways. Its log kept all the room that the first copy had taken, which was 1.1 MiB in our runs.
And rows came in the order of their pages, which left the new pages part empty: a store of 728 KiB became one of 1,000.
Once the disk was full, the commit that ends the move had only 64 KiB. It failed at every try, and the damaged store was deleted only after it.

## Fix
The move cuts the log back after each batch, and takes the rows in the order of their keys (`store/src/salvage/moving.rs`). It empties the damaged store before its last commit.
The record stops where it would leave less than half of the reserve, and its lines go before its index.
If the node can't be mended or started on the moved rows, those are salvaged in turn, with no move. So every move ends. A salvage that has no room to begin one is [2740](2740-many-criticals-block-a-salvage.md).

## What failed
An earlier rewrite listed 452 of 500 orders in its own test, and was dropped.

## Cost
The move keeps a key in memory for each page that it has yet to move. If the reserve was more than half spent before the damage, and telemetry frees too little, the end of the record gives way. The log and the record's gap say so.

## Test
The three tests in `crates/cli/tests/failing_disks/little_room.rs`, on real processes and a small tmpfs. All fail without the fix.
