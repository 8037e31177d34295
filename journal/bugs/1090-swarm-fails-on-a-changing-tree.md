Status: fixed

# 1090: About one seed in 35 is wrong when the tree changes amid other faults

## Found by
`echelon sim --season deputy,add_unit,move_unit,retire,replace_relay --swarm 7001..7400`, just before `582fb28e`. Twelve seeds were wrong. The bench then had [excuses that were later withdrawn](../changing-tree-bench.md#excuses-that-were-withdrawn), so the true rate is likely higher.

## How it showed

| seeds | what the checker saw | traced |
| --- | --- | --- |
| 7257, 7320 | A unit listed a mayday, and then did not. In 7257 it was a division that had just been added, the gap was under a second, and the list said `stale` | to the node in 7257, where the caller changed crews just then |
| 7076, 7105 | An order entered an inbox as a repeat, after a later one of its issuer had been applied | 7076 has been fixed since, and 7105 was not run again |
| 7162 | A name dropped out of the roll call of a division's evacuation | no |
| 7193 | The posts differed at the check on a name in a roll call | no |
| 7301 | A crew ended without a team-mate's mayday, after a theft and six old disks in one second | no |
| 7131, 7363 | A crew was still catching up after five quiet minutes. In 7131 its team's relay had been stolen, and ran on at the same address | no |
| 7049 | A radio had the doubt `maybe_unseen` with no restart, as in [945](945-needless-doubt-of-an-early-leaver.md) | no |
| 7387 | `converged` was broken | no |
| 7332 | A new relay's order was taken for the thief's | by reading, to the checker, which missed a new relay whose unit was already dead at the theft. That is mended |

Seventeen more were late with no bad link. Most often a retired radio was not `released` from a roll call, perhaps as it had joined a serving crew.
A spare link is another suspect: a retired unit leaves its ring at once, while the bench closes the ring a minute later.

## Cause
It was many faults. Those that need a replaced relay are with [1031](1031-wrong-answers-beside-a-running-thief.md). The others were traced from the histories of a fixed binary.

| where | bugs |
| --- | --- |
| a mayday dropped | [1221](1221-mayday-hidden-by-an-unknown-crew.md) |
| a name dropped from a roll call | [1222](1222-crew-moved-in-and-out-vanishes.md), [1223](1223-regained-order-drops-the-released.md), [1226](1226-retirement-overtakes-a-replacement.md), [1227](1227-issuer-never-hears-of-a-far-retirement.md), [1230](1230-cancellation-skips-a-moved-crews-leaver.md) |
| an order out of turn | [1228](1228-order-passed-over-on-a-move.md) |
| a needless `stale` | [1224](1224-addition-with-no-age-makes-all-stale.md) |
| the bench and the checker | [1225](1225-bench-leaves-nodes-with-no-link.md), [1229](1229-checker-knows-two-moves-together.md) |

## Fix
Each has its own. These runs drew `deputy,add_unit,move_unit,retire`, and the later ones had new seeds.

| seeds | code | wrong | late with no bad link |
| --- | --- | ---: | ---: |
| 5001 to 5400 | `fb8f5ff4` | 10 | 7 |
| 11001 to 11400 | with 1220 to 1225 | 5, of which 3 came with the fix of 1220 | 2 |
| 12001 to 12500 | with 1226 to 1229 | 2 | 3 |

With `replace_relay` too, about 240 seeds from 13001 gave three that the checker calls wrong ([1232](1232-checker-fails-three-right-runs.md)), and three that were late with no bad link.
[1231](1231-unit-does-not-dial-its-only-way.md) has the late ones that were traced. Needless repeats (5385, 12253, 13085), a late mayday (13231), and 5292, 11004, 11353 and 12027 were not.

## Test
Each bug names its own, and every third seed of the swarm now draws all five kinds.
