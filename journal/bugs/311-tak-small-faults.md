Status: fixed

# 311: A revoked handset keeps the position, `tak-cert` races, a warning never ends, and a hung node keeps the port closed

## Found by
A model testing from outside.

## How it showed
A spare handset was told that another gives the position. Packages made at once could not connect. Orders kept their warning after
contact was back. Beside a frozen node the port opened after 10 s.

## Cause
Revoking dropped the connection's future, and its clean-up with it. `tak-cert` had no lock. The warning was stored with the order.
The gateway asked the node before it listened.

## Fix
The clean-up is a `Drop`. Runs of `tak-cert` lock the folder. The warning is worked out when the chat is written. The first call
has one second.

## What failed
Listening before any call would log `running` for a gateway that then stops on a wrong token.

## Cost
None.

## Test
`DoorTest` in `interop/test_tak_places.py`, and `test_an_order_from_a_units_disk_has_a_warning_until_contact_is_back` in
`interop/test_tak_orders.py`.
