Status: fixed

# 2343: Two ends may push one change to the tree for good

## Found by
A model that read the journal. It is the rest of [1390](1390-round-never-ends.md).

## How it showed
`tree-2282` with `quiet_s = 300` showed it in two of six redraws, 3 and 4, just before `447162d5`. A division and the deputy each sent the other a change over 1,250 times in the last 200 s. No promise was broken, but that takes over a third of their link.

## Cause
`receive_tree_change` answers a change that it holds already with the moves and retirements of the same units, unless it came from above. On a spare link neither end is above the other. So one answered a team's move with its retirement, and the other answered that with the move.

The push in each routine round that 1390 describes did not show in those runs, and may have another cause.

## Fix
One end of a spare link counts as the upper: that of the higher tier, or else of the lower id. The other answers only an addition, and no answer is one.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`units::former_issuers::the_ends_of_a_spare_link_do_not_both_answer_a_change_with_another` failed without the fix.
