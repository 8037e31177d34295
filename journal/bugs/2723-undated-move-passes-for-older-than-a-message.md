Status: fixed

# 2723: Restarts alone made a team's warning skip a moved crew

## Found by
A model that tested real processes at `b305e18f`.

## How it showed
A team's relay restarted behind a ridge, and later took a warning. A crew was then moved out, and the relays that knew when restarted too. After the heal the crew never got the warning, and no one was pending, in 3 of 3 runs.

## Cause
A departure with no time was taken to be no later than the node's start. That is no bound, as a node that is cut off can hear of a later move with no time.

## Fix
An unknown time proves nothing, so the message follows that crew. [Its sender](2724-message-reaches-a-crew-that-had-left.md) spares the crews that had left long before.

## What failed
Nothing else was tried.

## Cost
A message can reach a crew that had left before it, if its sender had not heard of that move and no node in reach can date it.

## Test
`messages::moved_crews::it_follows_a_crew_whose_move_no_node_can_date` failed without the fix.
