Status: fixed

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
A radio shows a cancellation before it confirms it, unless the order is proved to be younger than its start. The entry says "If you never saw this order, ignore this." [703](703-wiped-radio-confirms-unshown-cancellation.md) has the rule and its cost.

A radio that shows an order unsaved also says so at once, on a rung of the order's receipts. That confirms nothing. It makes the cancellation follow the radio wherever it goes, and the issuer keep that until it is confirmed.

## What failed
The first fix rested on that rung alone. It missed a radio that stopped before any neighbour had heard, and we called that impossible to mend: no disk differs from a history in which the radio was off all along.
That much is true. The wrong guess was that the two histories need different answers. A needless cancellation costs a sentence, and a missing one leaves a person obeying a dead order.

Its first version sent the words only over the radio's own link, and only until it had confirmed. A tester showed that a radio which comes back beside another crew confirms before the rung reaches it, and that one in another division never gets the words.
They now go to every side that serves such a radio, and it shows the cancellation whenever they come.
`a_radio_that_lost_an_unsaved_order_shows_its_cancellation_wherever_it_comes_back` failed on that version.

## Cost
By count, one more receipt on the air for each order that a radio shows unsaved, and none with a sound disk. After a start, some cancellations are confirmed one comparison later.

## Test
In `ended_orders::lost_entries`, `a_radio_that_lost_an_unsaved_order_shows_the_cancellation_that_it_confirms` failed without the rung, and `a_radio_that_stops_unheard_with_an_unsaved_order_shows_the_cancellation_that_it_confirms` with the rung alone.
`slow_disks::orders::an_order_that_was_shown_unsaved_comes_as_a_repeat_after_a_restart` had required that the cancellation be missing. It now requires it.
