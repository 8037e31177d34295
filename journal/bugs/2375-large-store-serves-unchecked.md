Status: fixed

# 2375: A large store serves before its check has ended

## Found by
Reading, as a cost of [216](216-slow-starts-and-refused-writes.md). We then started `ic` once for each row of a small disk, without that row.

## How it showed
The maydays, the standing orders and the count of devices were right after a minute in every run, as comparisons bring such rows back. The log of critical events lacked an event in three runs, and had each twice in one. The record lacked lines in eleven, most with no gap.

## Cause
Each row that is read is checked, but only the sum of all rows shows that one is missing. On a season's store that takes minutes. The salvage that follows sends readers back to the oldest, and gives the record its gap.

## Fix
Until the check has passed, the status, events, inbox and messages have the doubt `store_unchecked`.

Each copy of the record ends in a gap of that kind, and nothing is archived. The gap is on the last page: a check that passes sooner has proved the earlier pages whole, and one that fails refuses their cursor.

A store on a read-only disk gave up its check after 5 s, and then served with no doubt. Its check now goes on, and it has the same doubt and gap. If it fails, they stay until the disk allows a salvage.

## What failed
To be `stale` until then would keep `ic` from confirming any evacuation for minutes after each restart, for a picture that is right. To refuse the record meanwhile would break a program that copies it after a start.

## Cost
That doubt shows after each start of a node whose store is over 32 MiB, or takes over 5 s to check.

## Test
`the_logs_of_a_large_store_are_in_doubt_until_it_has_been_checked` and `so_are_those_of_a_store_that_can_only_be_read`, in `crates/cli/tests/failing_disks/unchecked.rs`, fail without the fix. In the second, the earlier build did not start at all, as it waited for the hung check to give up.
The tests of salvage in `crates/sim` have `no_single_row_that_is_missing_unnoticed_gives_a_wrong_picture`. Beside it, `no_single_row_that_is_missing_unnoticed_takes_an_order_from_the_record_with_no_gap` was an expected failure. It now tells the node that its store is unchecked, as the daemon does, and accepts that gap.
