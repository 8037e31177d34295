Status: fixed

# A radio whose holder had answered stayed pending for a reassignment

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
The radio asked its holder about an order, and restarted out of range. Its holder then placed it. The roll call had it pending for good.

## Cause
The fix of 405 gave outcomes only for orders that the device may show. After a start the order was hearsay, and it no longer bound the radio, so no one was asked to vouch for it.

## Fix
An outcome needs only the inbox entry. An order that expires while it is in doubt has none, so that device stays pending.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`last_word_orders::a_holder_s_answer_reaches_the_roll_call_though_no_one_has_vouched_for_the_order_since_a_start`.
