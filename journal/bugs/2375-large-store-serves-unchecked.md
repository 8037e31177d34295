Status: partly fixed

# 2375: A large store serves before its check has ended

## Found by
Reading, as a cost of [216](216-slow-starts-and-refused-writes.md). We then started `ic` once for each row of a small disk, without that row.

## How it showed
The maydays, the standing orders and the count of devices were right after a minute in every run, as comparisons bring such rows back. The log of critical events lacked an event in three runs, and had each twice in one. The record lacked lines in eleven, most with no gap.

## Cause
Each row that is read is checked, but only the sum of all rows shows that one is missing. On a season's store that takes minutes. The salvage that follows sends readers back to the oldest, and gives the record its gap.

## Fix
Until the check has passed, the status, events, inbox and messages have the doubt `store_unchecked`.

## What is left
The record is a sheet with no place for a doubt. A copy that is made during the check of a damaged store can lack lines with no gap, and only the status warns of that.

## What failed
To be `stale` until then would keep `ic` from confirming any evacuation for minutes after each restart, for a picture that is right. To refuse the record meanwhile would break a program that copies it after a start.

## Cost
That doubt shows after each start of a node whose store is over 32 MiB, or takes over 5 s to check.

## Test
`the_logs_of_a_large_store_are_in_doubt_until_it_has_been_checked` in `failing_disks`, which was written with the fix. `crates/sim/tests/salvage.rs` has `no_single_row_that_is_missing_unnoticed_gives_a_wrong_picture`, and `open_no_single_row_that_is_missing_unnoticed_takes_an_order_from_the_record`.
