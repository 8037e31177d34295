Status: fixed

# 5011: A power cut and damage to the last commits could lose a confirmed order with no warning

## Found by
A model, by reading [the review](../review-of-nets-safety-and-leaders.md) of `f345a845`. It was not shown on real processes.

## How it showed
A radio confirms an order, and its power is cut within 3 s. If the end of its log is damaged too, it starts without the order, and does not say that commits are missing.

## Cause
To save a sync, a batch that no client wrote left `store/last-commit` unsynced for up to 3 s. Only that file tells a spoilt log from a torn one.

## Fix
Every commit syncs that file before it is reported, as before `f345a845`. The other kind of commit is gone.

To warn after every unclean stop would warn at nearly every start of a radio. To sync just after the receipt has left would only narrow the window.

## Cost
By [the earlier measurements](../real-processes.md#one-sync-for-an-order), on 2,242 processes that share one disk: 130 to 170 ms on the median time to apply an order, nothing clear at the 99th percentile, and 1 KiB of flash for each event. They were not taken again.

## Test
`failing_disk.rs` in the store requires that a commit ends with the sync of that file. It passed before too, as the fault was in the other kind of commit.
