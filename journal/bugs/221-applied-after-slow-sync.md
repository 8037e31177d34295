Status: fixed, as a doubt

# After a slow sync, an order was applied long after its expiry or its cancellation

## Found by
A model testing from outside, on real processes.

## How it showed
A radio's disk stalled for 25 s as a reassignment came, which expired after 10 s or was cancelled after 5. When the disk returned the inbox had `applied`, and the radio changed crew.

After the fix of [225](225-stalled-radio-hides-evacuation.md), an order that was cancelled within the first 5 s of its sync still entered as `applied`, with the cancellation behind it. So did one that expired while the radio was paused in a sync.

## Cause
The entry was decided as the batch was drafted, and shown later without a second look at its order.

## Fix
An entry counts from the moment that it is shown, and its order must stand then (`disk/lines.rs`). That moment is the end of its sync, or the disk's refusal, or 5 s into a stall, or 100 ms before the order can expire.
An entry whose order has ended by then is left out, with its move and its receipts, and the next batch makes it [void](269-cursor-repeats-after-a-void-entry.md) on the disk. The batch's other entries are shown all the same, so cancellations can't keep an evacuation waiting.
A client's write to the same card is kept.

## The doubt
A radio that stops after such a sync has reached the disk, and before the next one has, finds the entry at its next start. The cancellation then follows it into the inbox.

The radio can't know better. In one history the sync ends, the entry is shown, and the radio stops. In the other the cancellation comes during the sync, and the radio stops as that ends. The disk is the same in both.
The first needs the entry kept, as its holder may be acting on it and must get the cancellation. That is the safe side.

So the entry is kept, with the doubt `maybe_late` (`writer/late_entries.rs`). If it moved the radio, `maybe_crew` names the crew that it left, until its holder or another order decides.
An entry is in doubt if the disk shows no later commit: neither the radio's own receipt, which is saved within a second, nor an event. The doubt is saved, and ends if a unit says that the order stands.

## What failed
- Taking an entry back, and nothing else. This was the first fix. It hid every order on a failing disk, which is bug 225.
- Never taking one back, and showing it as its order ends. This was the second fix. It applied an order whose cancellation the radio had seen.
- Making an entry count only once a second commit vouches for it. That commit can be slow in its turn.
- Leaving the receipt to its lazy sync. A radio that was switched off within 30 s of an order then had the doubt, and the test of [709](709-expired-order-stands-after-a-night.md) showed it.
- A row that is written with each entry and deleted by the next batch, ruled out on paper. It would put one more page in every order's fsync, and the receipt's row says the same.
- Keeping clients' writes out of a batch that has a move. On a disk that refuses every batch, a mayday would never get its answer.

## Cost
One more sync when an order ends during its own, by count. The receipt's own sync comes 1 s after an order, and not 30 s. A start that finds such an entry writes one small row.
A radio that stops within that second has the doubt needlessly until a neighbour answers. It keeps it if the order has ended by then.

## Test
In `slow_disks::orders`, `an_order_that_is_cancelled_during_its_sync_is_not_applied`, `an_order_that_expires_while_its_radio_is_paused_in_a_sync_is_not_applied` and
`the_rest_of_a_sync_holds_when_one_of_its_orders_is_cancelled` failed without the fix. `no_entry_appears_after_its_order_has_ended_whatever_becomes_of_a_slow_sync` covers the entries that have been shown.
`an_entry_that_no_later_sync_vouches_for_may_be_late_until_its_order_is_found_to_stand` has both histories, and failed without the doubt. The test after it requires no doubt after any later commit.

On real processes, the cancellation and the pause were each wrong before the fix and right after it, in one run each.
