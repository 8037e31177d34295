Status: fixed

# 2057: An interrupted `post revoke` misplaced a unit

## Found by
A model testing from outside, on real processes, with the outside case `stores/interrupted_post_revoke_misplaces_a_unit`.

## How it showed
The verb gave up after its warrant was saved. A second run found nothing to void. The team that the thief had moved was under its founding division, and not where the deputy had put it.

## Cause
A move takes the place of the one before, so voiding it leaves none. The verb moved units back after the warrant, from a list in its memory.

## Fix
It moves them back before the warrant. The new move takes the place of the thief's, so a run that stops anywhere can be repeated. It also keeps the thief's parent bound until the unit has heard. The same change ends [2203](2203-old-key-moves-a-team.md).

A move that the tree does not allow yet, as the thief has retired the unit or its parent, is tried again after the warrant. If the tree still refuses it, the verb exits 1 and names it. We first let a kill lose those moves, as the moment is short. A tester hit it, so they now wait in `ic.moves` for the next run.

The first form of this fix caused [2261](2261-move-back-keeps-a-thiefs-unit.md).

## Cost
None.

## Test
`a_unit_goes_back_to_where_the_last_honest_move_put_it` in `season/stolen_post.rs` depends on the order of the two steps. No test of ours interrupts the verb; the case does.
