Status: fixed

# A replacement is pending for an order that was confirmed and has expired

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
Everyone confirmed an order, and it expired. A radio was then replaced, and the new one, which can never apply it, is pending. `5f514d1` does the same.

## Cause
A roll call takes today's members for targets, and drops a replaced radio's receipt.

## Fix
`ic` marks a radio that it enrols as a latecomer to each expired order, as in bug 413. Such a radio is awaited only if its call sign had missed the order. Otherwise the old radio's receipt and answer stand, as in bug 419.

An enrolment that an earlier release made has no such mark, and was still pending after an upgrade from `5f514d1` on real processes. That is part of what is left of [bug 413](413-expired-order-gains-pending.md).

## What failed
Excusing every heir of a radio that had confirmed was rejected on paper. One that was enrolled while the order stood, and never got it, would vanish at the expiry.

## Cost
One receipt for each enrolment and expired order that binds its crew.

## Test
`last_word_roll_calls::a_replacement_is_not_pending_for_an_order_that_was_confirmed_and_has_expired` and `an_expired_order_awaits_a_new_radio_only_for_a_call_sign_that_missed_it`.
