Status: fixed

# An expired order dropped a target that never got it

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A radio joined a crew while out of range. `ic` evacuated that crew with an expiry, and the radio came back after it. The roll call named it nowhere, and read as complete.

## Cause
The fix of 413 went by the issuer's list once an order had expired. That list lacks a move that the issuer hears of after the expiry.

## Fix
That fix of 413 is undone. A false `pending` is safer than a missing one.

## What failed
Nothing else was tried. Bug 413 now leaves out only those whose move is proved to follow the expiry.

## Cost
What is left of bug 413.

## Test
`last_word_roll_calls::an_expired_order_names_a_target_whose_move_was_heard_of_late`.
