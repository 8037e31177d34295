Status: fixed

# 304: After a reboot, orders arrive reversed, or the chat says that no order stands

## Found by
A model testing from outside.

## How it showed
After a reboot, "go north" came before the older "go south". Behind a ridge, an answer to a standing evacuation got "No order
stands" and was dropped.

## Cause
New inbox entries went out at once, while the earlier ones were held apart until the node was ready. An empty list was read as
none.

## Fix
All entries go into one list, in the inbox's order, and can be answered at once. The list goes out when the node is ready or a new
order comes. "No order stands" needs a node that has caught up and reaches command.

## What failed
Holding a new order until the node is ready would keep the order, but delay an evacuation.

## Cost
An older order may go out before the node is ready, with its warning.

## Test
`test_after_a_reboot_an_order_can_be_answered_and_goes_before_a_newer_one` and
`test_a_radio_that_has_heard_no_one_does_not_say_that_no_order_stands`, in `interop/test_tak_orders.py`.
