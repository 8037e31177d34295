Status: fixed

# 2427: A handset was told ENDED of an evacuation that stood

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A radio left a division with its team, and then lost its disk. The chat said that the division's evacuation had ended.

## Cause
A current node that lacks an order was taken for proof of its end. A former chain's order never comes back to an emptied node.

## Fix
For a former unit's order the chat says `NO LONGER FOLLOWED`, that no cancellation is known, and whom to ask. It stands again if the radio returns.

## What failed, or was set aside
To keep it standing with a doubt would show it for ever, as the node would never hear of its end.

## Cost
None.

## Test
`test_an_order_that_a_moved_radio_loses_with_its_disk_is_not_said_to_have_ended` in `test_tak_former_units` failed before.
