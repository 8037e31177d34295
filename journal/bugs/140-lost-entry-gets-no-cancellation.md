Status: open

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
None yet. After the restart, two histories look the same to the radio: it showed the order and could not save it, or it was off and never had it. The safe side is to show
the cancellation of every order for it that may be older than its start. Every radio that was off would then show cancellations of orders that it never had.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`ended_orders::open_a_radio_that_lost_an_unsaved_order_shows_the_cancellation_that_it_confirms` is an expected failure.
