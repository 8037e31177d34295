Status: open

# An expired order gained targets

## Found by
A model testing from outside, on real processes.

## How it showed
Everyone confirmed an evacuation, and it expired. A radio that joined the crew 25 s later was pending from then on.

## Cause
A roll call took today's members for targets, whether or not the order had expired.

## Fix
None.

## What failed
Going by the issuer's list once the order had expired. That dropped real targets (bug 414), and was undone.

Listing no one after an expiry. An issuer that was cut off until then would name none of those who missed the order, which is the worse mistake.

## Cost
None.

## Test
`last_word_roll_calls::open_an_expired_order_gains_no_target` and `open_an_expired_order_gains_no_target_when_its_issuer_restarts`.
