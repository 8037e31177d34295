Status: open

# 1583: Six more seeds that the checker calls wrong

## Found by
The default swarm. Of the 3,000 seeds from 1580001, at `2b59eb23`, 5 were wrong and 26 late. One is [1582](1582-post-lacks-a-rival-relays-order.md). The last two here are from the next run.

## How it showed

| seed | what happened | likely cause |
| --- | --- | --- |
| 1580237 | A radio gave the doubt `maybe_unseen` with no restart | The node, as in [945](945-needless-doubt-of-an-early-leaver.md) |
| 1582239 | A device's stale list lacked a team-mate's mayday for 0.2 s, while it had yet to learn the name of an added crew | The node, as in [1221](1221-mayday-hidden-by-an-unknown-crew.md) |
| 1582256 | A roll call had one name twice, after `ic` lost its disk between two replacements of that radio | The checker. The history has the doubt `one_name_two_radios` |
| 1580364, 1583865 | A radio joined a crew within about 3 s of its team's saving a move, and took the old division's notice to that crew | The checker. `may_take` does not allow for a target below the moved unit |
| 1583403 | An emptied team listed a mayday that a thief and then `ic` had cleared, 3 s after its start | Not traced |

The next run of 3,000 had three more, which are not traced. In 1584898 and 1585430 telemetry was never shown whole, and 1585323 had an alarm with no cause.

## Fix
None.

## Test
None, as each rests on one draw. `echelon sim --swarm-scenario SEED` prints them.
