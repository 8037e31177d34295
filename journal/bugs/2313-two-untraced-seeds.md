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

## Cost
None.

## Test
The list has the test of [2622](2622-gone-callers-mayday-keeps-lists-partial.md). The message has none, as it can't be reproduced. `echelon sim --nets --swarm 95100069..95100069` fails without the fix.
