Status: fixed

# 2621: The checker asks for an alarm that a second retirement has settled

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620988.

## How it showed
While the posts were apart, one moved a crew and the other retired it. Neither had `change_lost` at the check.

## Cause
The checker. 33 s after the posts met, `ic` retired the crew as gone. The manual says that retiring it again settles this conflict.

## Fix
No alarm is owed if that very unit was retired as gone by a post that can have heard of each of its moves.

## Cost
None.

## Test
`scenarios/once-failed/tree-2620988.toml`, which was wrong before. In `a_move_that_loses_is_an_alarm_and_no_other_is`, the alarm is still owed after another unit's second retirement, or one that is made while the posts are apart.
