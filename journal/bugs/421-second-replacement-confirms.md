Status: fixed

# A second replacement confirmed an expired order that the first had missed

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A radio accepted an evacuation. Its replacement never got the order, and was pending. After the expiry a third radio took the call sign, which then read as applied and accepted.

## Cause
The fixes of 418 and 419 let any earlier radio's receipt stand for a latecomer.

## Fix
Only the receipt of the last radio from before the expiry does.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`last_word_roll_calls::a_second_replacement_does_not_confirm_an_expired_order_that_the_first_had_missed`.
