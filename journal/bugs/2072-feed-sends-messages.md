Status: fixed

# 2072: The feed gave people's messages to the agency's server

## Found by
A model testing from outside, on real processes, with the outside case `connectors/feed_sends_messages_to_agency`.

## How it showed
A casualty's name reached All Chat Rooms there.

## Cause
The feed is served by the code for handsets, which had since gained messages.

## Fix
It sends none. All else that it sends is about positions, maydays and orders, or is the node's doubts and reach, which say how far to trust those.

## Cost
None.

## Test
`test_tak_server` failed on the released build. The case is right.
