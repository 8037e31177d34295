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
For any other order, a radio that has said that it showed it unsaved is `pending` wherever it goes. It stays so if a restart loses the entry, as it never saves it.

## What failed
Nothing else was tried.

## Cost
None measured. No format changed.

## Test
In `reassignments::unsaved`, `the_replacement_of_a_radio_that_obeyed_unsaved_confirms_the_reassignment` and `a_radio_that_has_shown_an_order_unsaved_and_moved_on_is_pending_until_it_confirms` failed without the fix.
