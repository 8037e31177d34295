Status: fixed

# 795: A cancellation stayed pending for a radio that may have been a target

## Found by
A model testing from outside, on real processes.

## How it showed
A visitor was under `maybe_targets` of an expired order, and went home. The order was cancelled, and the radio stayed pending with every link up. No release has this.

## Cause
A radio that may have shown an order confirms its cancellation only after telling its holder, which takes the order's words. Those followed a radio on the issuer's list of targets, but not one on its second list, of those who may have been.

## Fix
The words follow a radio on either list.

## Cost
The order's words, once, on each link down to such a radio.

## Test
`last_word_roll_calls::a_cancellation_is_confirmed_by_one_that_may_have_been_a_target_and_has_gone_home` failed without the fix.
