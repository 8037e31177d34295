Status: partly fixed

# After a slow sync, an order was applied long after its expiry or its cancellation

## Found by
A model testing from outside, on real processes.

## How it showed
A radio's disk stalled for 25 s as a reassignment came, which expired after 10 s or was cancelled after 5. When the disk returned the inbox had `applied`, and the radio changed crew.

## Cause
Both were checked only as the batch was drafted.

## Fix
They are checked again when it is saved (`disk/overtaken.rs`). If an entry's order has ended, the batch's inbox entries, receipts and move are taken back before anyone has
seen them. The next batch wipes them from the disk, and has the entries that still stand.

Still open: a device that stops before that next batch is saved finds the entry at its next start. Nor is anything taken back from a batch whose move shares its card
with a client's write, which is about to be confirmed.

## What failed
- Making an entry count only once a second commit vouches for it. That commit can be slow in its turn.
- Keeping clients' writes out of a batch that has a move. On a disk that refuses every batch, a mayday would never get its answer.

## Cost
One more commit whenever it happens. No format changed.

## Test
`slow_disks::an_order_that_ends_while_its_entry_is_being_synced_is_not_applied`. Expected to fail:
`slow_disks::open_an_entry_that_was_taken_back_stays_away_if_the_device_stops_before_it_is_wiped_out`.
