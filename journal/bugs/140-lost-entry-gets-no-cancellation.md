Status: partly fixed

# 140: A radio confirms a cancellation that it never shows

## Found by
The swarm, at seed 901346.

## How it showed
A radio with a full disk showed a notice from memory, and restarted. The notice was then cancelled. Once its disk had room, the radio confirmed the cancellation, and left
the issuer's `pending`. Its inbox never had a `cancelled` entry, so its holder, who had read the notice, was not told. It has not been tried on real processes.

## Cause
Since [225](225-stalled-radio-hides-evacuation.md), an entry can be shown before it is saved. `draft_cancellations` in `writer/inbox.rs` shows a cancellation only if the inbox has the order,
but confirms it in any case.

## Fix
A radio that shows an order unsaved says so at once, on a new rung of the order's receipts. That confirms nothing, and no roll call counts it. It replicates like any receipt, so a restart gets it back from a neighbour.
A radio that finds itself on that rung of a cancelled order is sent the order's words, and shows the cancellation. After a start, it confirms no cancellation of an order that its inbox lacks until it has compared with a neighbour.
The issuer takes the same rung as proof that a cancellation must be kept, as it does a receipt.

## What is left
A radio that stops before any neighbour has heard that it showed the order. Its disk took nothing, so no node and no disk differs from a history in which it was off and never had the order.
The only other answer is to show every radio that was off the cancellations of orders that it never had. Promise 5 says that those are skipped, and each would be an all-clear that its holder has no use for.

## What failed
The first version sent the words only over the radio's own link, and only until it had confirmed. A tester showed that a radio which comes back beside another crew confirms before the rung reaches it, and that one in another division never gets the words.
They now go to every side that serves such a radio, and it shows the cancellation whenever they come. So its confirmation can still come some seconds before the entry.
`a_radio_that_lost_an_unsaved_order_shows_its_cancellation_wherever_it_comes_back` failed on that version.

## Cost
By count, one more receipt on the air for each order that a radio shows unsaved, and none with a sound disk. After a start, some cancellations are confirmed one comparison later.

## Test
`ended_orders::a_radio_that_lost_an_unsaved_order_shows_the_cancellation_that_it_confirms` failed without the fix. `open_a_radio_that_stops_unheard_with_an_unsaved_order_shows_the_cancellation_that_it_confirms` shows what is left.
`slow_disks::orders::an_order_that_was_shown_unsaved_comes_as_a_repeat_after_a_restart` had required that the cancellation be missing. It now requires it.
