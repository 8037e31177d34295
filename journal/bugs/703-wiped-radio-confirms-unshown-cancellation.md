Status: fixed

# 703: A wiped radio confirms the cancellation of an evacuation that it never shows

## Found by
A model testing from outside, on real processes.

## How it showed
A firefighter accepted an evacuation, and the radio lost its disk. The order was cancelled, and the radio started again. `ic` then had no one pending, while the inbox was empty and its holder was still walking out.

## Cause
A radio showed a cancellation only if its inbox had the order, or a receipt said that it had shown that unsaved. It confirmed in any case. The checker excused every radio that had lost a disk since the issue, so no swarm could find it.

## Fix
The rule now asks for proof that the holder did *not* see the order (`writer/cancellations.rs`). The only proof is that the order is younger than this start. Without it the radio shows the cancellation,
with the doubt `maybe_unseen`, and confirms it in the same fsync. That also closes [140](140-lost-entry-gets-no-cancellation.md).

The entry needs the order's words, and the radio stays pending until it has them. They come in the comparison of ended bodies, which now covers a radio that has shown the order or has yet to confirm its end.
Only a cancellation that follows a leaver takes them along, as the units on that way have never had them.

The 30 s wait for an old crew's receipts is gone, since no receipt decides anything now.

## What failed
- Reading `APPLIED` beside `SHOWN` is the one-line fix, and was ruled out on paper. The receipt can die with the crew, or come after the confirmation. `so_does_one_whose_receipt_was_lost_with_its_whole_team` is that history.
- Sending the words with every cancellation would put about 130 B more on each link of its path, for radios that nearly all have them.
- Sending the words only until the radio has confirmed leaves a gap. Compaction confirms another team's cancellation to draw its sweep, and a receipt can come after that. So a radio with a receipt gets the words in any case, and a
  wiped one shows again the cancellations of the last hour's orders.

## Cost
A radio that was off for the whole life of an order now shows its cancellation, which it used to skip. By count, that is one body of about 200 B with its cancellation on its own link, and one inbox entry.
A cancellation that follows a leaver is about 130 B longer on the links that lead only to it. A radio that has run since before the order sees no change.

Measured on one seed, in virtual time: a radio that was off for 100 cancelled notices and one evacuation shows the evacuation after 6.6 s, and has confirmed all after 19 s. The words go in the class of the ancestors' copies.
In the comparison's own class they held the evacuation until 7.2 s.

## Test
`ended_orders::lost_entries`: three of its tests failed without the fix. The checker now excuses only a disk that was lost after the cancellation was sent, and the swarm has a plot, `lost_entry`, in 15% of its seeds.
Of seeds 1 to 100, the old node was wrong in 10 and the new one in none. The planted bugs are `confirm-a-cancellation-whose-entry-is-lost` and `take-no-receipt-for-proof-of-no-entry`.

Five tests had required an empty inbox of a radio that was off or wiped. They now require the cancellation alone.
