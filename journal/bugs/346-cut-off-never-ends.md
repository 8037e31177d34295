Status: fixed

# 346: A handset that was told CUT OFF is never told that contact is back

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
A handset was told that the radio was cut off, and was away when contact returned. Its chat went on ending in `CUT OFF`.

## Cause
A new connection was taken to believe that the radio was in contact.

## Fix
The end of an outage is owed to each handset that was told of it, as an order's is, across connections and restarts. A gateway that has yet to read its node says nothing of contact.

## What failed
Nothing.

## Cost
A write of the gateway's memory for each handset when an outage begins and ends.

## Test
`test_a_handset_that_was_away_hears_that_contact_is_back` in `interop/test_tak_orders.py` failed before the fix.
