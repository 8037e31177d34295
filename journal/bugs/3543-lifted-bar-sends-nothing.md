Status: fixed

# 3543: An order waits for a routine comparison after its radio's revocation is voided

## Found by
`revoke::later_orders::a_lower_units_order_reaches_a_radio_whose_revocation_was_voided`, when other changes drew its losses afresh.

## How it showed
A division's order named a radio as just revoked, and the revocation was then voided as a thief's. The radio lacked the order 45 s after its crew was back in contact.

## Cause
A crew that lifted the bar asked for a comparison, but only the lower end of a link begins one. The radio got the order in time only if its own comparison for the warrant came after the lifting.

## Fix
The crew sends the order as it lifts the bar.

## Test
The test that found it, with seed 4.
