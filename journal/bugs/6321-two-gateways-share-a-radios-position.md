Status: open

# 6321: With two gateways on one radio, its own mayday follows both handsets

## Found by
Reading, while fixing [6303](6303-a-rescue-is-sent-to-the-wrong-place.md).

## How it showed
A mayday that is raised on the radio itself follows the radio's position, and each gateway gives that from its own handset.

## Cause
Each gateway chooses its handset alone. The node could keep such a mayday with the source that last gave the position.

## Test
`test_open_a_second_gateway_moves_no_mayday_that_is_raised_on_the_radio`
