Status: partly fixed

# After a slow sync, an order was applied long after its expiry or its cancellation

## Found by
A model testing from outside, on real processes.

## How it showed
A radio's disk stalled for 25 s as a reassignment came, which expired after 10 s or was cancelled after 5. When the disk returned the inbox had `applied`, and the radio changed crew.

## Cause
The entry was decided as the batch was drafted, and shown only when that was saved.

## Fix
An entry no longer waits for the disk past the end of its order. It is shown 100 ms before the order expires, or in the moment that its cancellation comes, with the cancellation behind it (`disk/lines.rs`).
With bug 225's fix it is shown after 5 s in any case. So it is never taken back, and the disk has nothing that the holder was not told in time. The move follows when the disk returns, as the entry has said.

## What is left
An order whose cancellation comes during its sync, before its entry has been shown, is entered as `applied` with the cancellation behind it. A reassignment then moves the radio.
That breaks promise 6, by which a device that has seen a cancellation never applies the command. A model testing from outside found it, with a sync of under 5 s.

The first fix left such an order out, so this is a regression. It came with the fix of [225](225-stalled-radio-hides-evacuation.md), which was kept because hiding an evacuation is worse. No fix has been tried since.

## What failed
- Taking the entry back if its order had ended by the time that it was saved, and wiping it out with the next batch. This was the first fix. A device that stopped before that batch found the entry at its
  next start. No start can mend that, as the disk is the same as if the entry had been shown and confirmed. It also could not take back a move that shared its card with a client's write.
- Making an entry count only once a second commit vouches for it. That commit can be slow in its turn.
- Keeping clients' writes out of a batch that has a move. On a disk that refuses every batch, a mayday would never get its answer.

## Cost
An order that ends during its sync is now in the inbox, where the first fix left it out. If the device stops within that sync, the entry that was shown may be gone. No format changed.

## Test
`slow_disks::no_entry_appears_after_its_order_has_ended_whatever_becomes_of_a_slow_sync`. It takes the place of a test that wanted the inbox empty after a stall, which bug 225 forbids, and of the expected failure for a stop.
It cancels an order only once that has been shown. It used to cancel earlier, and so asserted what is left of this bug as right.
`slow_disks::open_a_reassignment_that_is_cancelled_during_a_short_sync_is_not_applied` is expected to fail.

The same tester paused a radio during a sync, and it applied the order and moved 10 s after the expiry. `c31b381` is right in both cases. We kept the change, as the old
code showed no evacuation at all on a failing disk. The pause has no test.
