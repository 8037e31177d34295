Status: fixed

# After a restart on a full disk, the reserve held 16 orders

## Found by
A model testing from outside, on real processes.

## How it showed
Another program kept the disk full while `ic` was stopped and started. The 17th long order was refused, with the reserve of 4 MiB gone and a store of 112 KiB.

## Cause
The reserve was given up 256 KiB at a time, and taken back only in whole pieces. With no room in the log, each block of growth gave the rest of a piece to the other program.

## Fix
A vital commit first folds the log, then takes one block, and doubles that until it fits. What is left is taken back by the block.

## What failed
Keeping the log's room at a clean stop would have mended this case alone, and not a log that is simply full.

## Cost
Several folds and syncs for a commit that needs room. In the same case 101 orders now take 508 KiB of the reserve.

## Test
`a_reserve_goes_to_rows_and_not_to_whatever_fills_the_disk` in `crates/cli/tests/failing_disks.rs`.
