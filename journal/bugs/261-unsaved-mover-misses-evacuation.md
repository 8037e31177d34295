Status: fixed

# 261: A radio that has shown a reassignment unsaved hides its new crew's evacuation

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, with a sound disk, was right.

## How it showed
A radio's disk refused writes, and it showed "join c2". Then `ic` evacuated that crew, and told the old one to hold the line. The radio showed only the order to hold the line.
That lasted until the disk had room, and then it confirmed the old crew's order.

## Cause
Since the fix of [225](225-stalled-radio-hides-evacuation.md), an entry was shown unsaved, but its move waited for the disk. The holder follows the screen, and the radio went on with the old crew's orders.

## Fix
A device's crew is the one that its inbox has shown. While the disk fails, the same code as ever works out the entries and the move, and both take effect from memory (`draft_unsaved` in `writer/inbox.rs`).
The card goes to the neighbours, so that the new crew's orders come. Only the receipts wait for the disk, and the roll call keeps the radio `pending` until then.
A restart without the move is a start on an old disk, and the neighbours bring the card back. A reassignment follows the radio that it has moved until that confirms it, so the entry comes again too.

## What failed
Moving only the inbox's idea of the crew was ruled out on paper. No unit would send the new crew's orders to a radio that its roster has elsewhere.

## Cost
A roster can show a move that the radio has yet to save. No format changed.

## Test
`slow_disks::orders::a_radio_that_has_shown_a_reassignment_unsaved_shows_its_new_crew_s_evacuation` failed without the fix, as did one run on real processes, which was right after it.
`an_order_that_was_shown_unsaved_is_confirmed_long_after_the_radio_has_moved_away` guards the receipts.
