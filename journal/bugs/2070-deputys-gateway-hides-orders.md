Status: fixed

# 2070: The deputy's TAK gateway hid orders to everyone, and messages to command

## Found by
A model testing from outside, with the outside cases `connectors/deputys_gateway_hides_orders` and `connectors/deputys_gateway_hides_messages`.

## How it showed
A handset at `ic2` was shown neither.

## Cause
Both compared the target, `ic`, with the node's own name.

## Fix
The gateway's `Role` has the name by which the node is addressed, and both use that.

## Cost
None.

## Test
`test_tak_deputy` failed on the released build. Both cases are right.
