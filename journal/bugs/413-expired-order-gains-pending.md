Status: partly fixed

# An expired order gained targets

## Found by
A model testing from outside, on real processes.

## How it showed
Everyone confirmed an evacuation, and it expired. A radio that joined the crew 25 s later was pending from then on.

## Cause
A roll call took today's members for targets, whether or not the order had expired.

## Fix
Once the order has expired, a current node that holds its whole roll call goes by the issuer's list.

**Still open.** An issuer that restarts lists today's members again, as it can't tell whether its first list was finished. Nodes below the target have no list, nor has `ic`'s order to everyone.

## What failed
Listing no one after an expiry. An issuer that was cut off until then would name none of those who missed the order, which is the worse mistake.

## Cost
None.

## Test
`last_word_roll_calls::an_expired_order_gains_no_target`. What is open: `open_an_expired_order_gains_no_target_when_its_issuer_restarts`.
