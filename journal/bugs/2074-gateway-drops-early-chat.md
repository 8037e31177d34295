Status: fixed

# 2074: A TAK gateway that started before its node dropped chat

## Found by
A model testing from outside, on real processes, with the outside case `connectors/chat_dropped_while_node_is_down`.

## How it showed
The handset was told that there was no such room.

## Cause
A room is mapped to a unit by the chain, which was empty.

## Fix
Until the node has answered, the chat waits under its room's id, and gets its unit when it is saved. Keeping the chain on disk would have missed a first start.

## Cost
None.

## Test
`test_chat_waits_for_a_node_that_the_gateway_has_yet_to_hear` failed on the released build. The case is right.
