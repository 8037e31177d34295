Status: fixed

# 262: A radio that moved on a failing disk was listed as `left`

## Found by
A model testing from outside, on real processes.

## How it showed
A radio with a full disk obeyed a reassignment and was replaced. The call sign was in the ordered crew, and `left` in that order's roll call for good.
A radio that had shown an evacuation unsaved, and then moved, was `left` too, as if the order had never reached it.

## Cause
Since [261](261-unsaved-mover-misses-evacuation.md) a radio can move before it confirms. The roll call knew that only from the radio's own card, which a replacement lacks, and only for the reassignment itself.

## Fix
The roll call goes by the move that the enrolment names. That reassignment follows the call sign until one of its radios confirms it, so the new radio does.

For any other order, a radio that showed it unsaved is named under `shown_unsaved` until it confirms, whether it is pending or has left. The command line lists it apart, and not under "Left before it came". A wait exits 3.
The receipts already said so, on rung 37, and the roll call had never read that.

## What failed
We made such a radio `pending` wherever it went. If a restart then lost the entry, it stayed so for good, which swarm seed 1102107 showed. That was undone, as both lists say that the order is unconfirmed, and only `left` always comes right.

## Cost
None measured. No format changed.

## Test
In `reassignments::unsaved`, `the_replacement_of_a_radio_that_obeyed_unsaved_confirms_the_reassignment` failed without the fix.
`a_radio_that_has_shown_an_order_unsaved_and_moved_on_is_named_so_until_it_confirms` covers the other orders, and `a_radio_that_has_moved_on_confirms_an_unsaved_order_or_is_left_if_it_has_lost_that` guards the end.
