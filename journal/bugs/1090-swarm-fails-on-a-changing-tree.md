Status: open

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

## Test
None. Any change to the node draws these seeds' losses afresh, so each needs a test of its own once it is traced. `--swarm-scenario` with the same `--season` prints a seed's file.
