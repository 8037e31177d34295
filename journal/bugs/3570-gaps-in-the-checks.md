Status: partly fixed

# 3570: Four faults that the checks would miss

## Found by
A model, by [reading the tests and judges](../review-of-nets-safety-and-leaders.md). None is a known fault of the node.

## The gaps that are left
| What would be missed | Cause | What would mend it |
| --- | --- | --- |
| The daemon fails to mark a client's batch for the second sync | the store's tests call both kinds of commit themselves | a test of `is_for_client` through the daemon's driver |
| A leader's account goes wrong amid moves and failures | the swarm draws none, and only fixed tests cover [3560](3560-leaders-late-account-hides-an-unable.md) | draw them, and judge each by what its leader had read |

## Mended
- The checker accepted `outcome_unknown` from any node, and a drill did not even record it. It is now wrong, unless the call was a leader's or the node's disk failed during it.
- The checker asked nothing of a radio that had only the old route when its replacement was cancelled. It now requires a cancellation in that inbox.

## Test
The checker's `an_unknown_outcome_is_right_only_from_a_failing_disk_or_a_leaders_radio` and `a_radio_that_has_only_the_old_route_must_be_told_when_the_replacement_is_cancelled`. The gaps that are left have none.
