Status: fixed

# 1748: A division drops an open mayday when its caller's former crew is moved

## Found by
Swarm seed 1747458, and then a model's outside case `rests/former_crews_move_drops_a_mayday`.

## How it showed
A caller changed crews within its team, out of contact. Its former crew was then moved to another division, and its own division dropped the mayday, with no `stale`.

## Cause
The list went by the tree on paper and the last card that had come. To the division, a caller who went with the crew and one who had left it look the same, and it took the unsafe side.

## Fix
- The old chain lists the maydays of a unit that has yet to save its move, and that list is `stale`.
- A crew saves its move only once each of its radios with an open mayday has answered it since it learned of the move. One that is served elsewhere counts once it has been present for a minute longer. A clearing or a later card ends the wait too.
- That word [does not overtake](../one-gate.md) the cards of those who have been in the crew.
- No comparison covers those maydays in the old chain, so each node offers them upward every 10 s, which draws any clearing.

## What failed
We first blamed the checker, and let it excuse the drop for 60 s. These were weighed later, and not built.

| option | why not |
| --- | --- |
| Keep the mayday only until the crew's word | In the outside case the crew is in reach and gives its word at once, and knows no more than the division |
| Keep it until it is cleared | The list would be stale for as long as a rescue in another division lasts |
| Let the division judge by presence | It hears nothing of a crew that has gone to another division |

## Cost
A crew with a silent caller stays under its old chain's evacuations, and its move stays unsaved, until that radio is heard or the mayday is cleared. The old chain's list is stale for as long.

## Test
The two of `maydays::moved_crews`, which failed without the fix.
