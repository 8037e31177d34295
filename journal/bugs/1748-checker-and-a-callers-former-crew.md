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
- A crew's word that it has saved its move names the radios that it took along, but for those with an open mayday. It adds each of those once it has answered since, or has been present elsewhere for a minute. Until then the old chain goes on listing that caller, as `stale`. A clearing or a later card ends that too.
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
A few bytes in the word of each moved crew. The old chain's list is stale for as long as such a caller is silent. See [2271](2271-silent-caller-holds-its-crews-move.md) for the first form of this fix.

## Test
`maydays::moved_crews`. Its first and last tests failed without the fix.
