Status: fixed

# 306: A cancelled evacuation is sent as a plain standing order

## Found by
A model testing from outside.

## How it showed
A radio went back to a backup under a running gateway, or a unit started behind a ridge. Handsets got an evacuation that had been
cancelled, with no warning.

## Cause
The gateway had forgotten the end, took all that an old disk held for new, and never marked a unit's orders as unchecked.

## Fix
Ends are remembered. Each order notes the start of the node in which it was seen to arrive, and has the warning whenever the node
is stale in any other start, on a device or a unit.

## What failed
Withholding such an order was rejected: it may well stand.

## Cost
Up to 2,048 ended orders are kept, without their text.

## Test
`test_an_order_from_a_units_disk_has_a_warning_until_contact_is_back` in `interop/test_tak_orders.py`.
