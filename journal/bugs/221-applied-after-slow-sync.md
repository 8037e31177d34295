Status: partly fixed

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

## What is left
A radio that stops after such a sync has reached the disk, and before the next one has, finds the entry at its next start. The cancellation then follows it into the inbox.

No fix is possible. In one history the sync ends, the entry is shown, and the radio stops. In the other the cancellation comes during the sync, and the radio stops as that ends. The disk is the same in both.
The first needs the entry kept, as its holder may be acting on it and must get the cancellation. That is the safe side.

## What failed
- Taking an entry back, and nothing else. This was the first fix. It hid every order on a failing disk, which is bug 225.
- Never taking one back, and showing it as its order ends. This was the second fix. It applied an order whose cancellation the radio had seen.
- Making an entry count only once a second commit vouches for it. That commit can be slow in its turn.
- Keeping clients' writes out of a batch that has a move. On a disk that refuses every batch, a mayday would never get its answer.

## Cost
One more sync when an order ends during its own, by count. No format changed.

## Test
In `slow_disks::orders`, `an_order_that_is_cancelled_during_its_sync_is_not_applied`, `an_order_that_expires_while_its_radio_is_paused_in_a_sync_is_not_applied` and
`the_rest_of_a_sync_holds_when_one_of_its_orders_is_cancelled` failed without the fix. `no_entry_appears_after_its_order_has_ended_whatever_becomes_of_a_slow_sync` covers the entries that have been shown.
`open_an_order_that_is_cancelled_during_its_sync_is_not_applied_though_the_radio_stops_before_the_next` shows what is left.

On real processes, the cancellation and the pause were each wrong before the fix and right after it, in one run each.
