Status: partly fixed

# 2313: A message stayed pending, and a list of maydays stays stale

## Found by
The swarm.

## How they show

| seed | what happened | what was tried |
| --- | --- | --- |
| 440064, with `--audiences --extras` | A message was pending for good, on a build between `e809ad2a` and `c94cbeba`. We don't have that run's record | At `10142a9f` the seed is right, and so are 60 redraws and 24 other seeds of its scenario |
| 95100069, with `--nets` | `ic` retired a division's only team while the cut-off deputy moved a caller's crew out of it. That division's list of maydays is still `stale` at the check | The fix of [2387](2387-gone-caller-keeps-a-list-stale.md) does not end it |

## Cause
The message is not traced. In the second, the crew went home without ever saving its move, so its old division could never rule out that the caller was still there.

## Fix
A caller who has gone home counts only where the tree puts its crew. The new chain and the posts still list the mayday.

## What failed
Changing only when a node lets go of a stray mayday did nothing, as a unit keeps those until they are cleared.

The message was looked for again once messages [followed departures](../messages-follow-departures.md), which replaced the code that ruled on moved crews. Seeds 440040 to 440099 with `--audiences --extras` were right, and so were 120 random histories of moves, cuts, restarts and lost disks.
Two other tests each left a receipt waiting for good, as a device was not told that a retired radio had gone home. One came with that change and was mended in it. The other is [3162](3162-leavers-receipt-awaits-a-retired-crew.md), which needs a sender that has left the team, and the checker does not judge those. So neither is this bug.

At `578d68a4`, eight draws of seed 440064 kept every promise. No message stayed pending in [600 fresh seeds](../fresh-seeds-on-links.md) with the same options.

## Cost
None.

## Test
The list has the test of [2622](2622-gone-callers-mayday-keeps-lists-partial.md). The message has none, as it can't be reproduced. `echelon sim --nets --swarm 95100069..95100069` fails without the fix.
