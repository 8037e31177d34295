Status: fixed

# 3541: Lists of maydays stay behind after moves and a retirement

## Found by
One of the 53 scenarios that showed [3540](3540-issuer-releases-a-retired-radio-that-stays-on.md), with [seed 420000045](3541-420000045.toml). It fails in the same way on `389950af`.

## How it showed
Both posts moved teams that had open maydays, radios changed crews often, and an added team was retired as gone. A minute after the last fault, a division and a moved team still gave their maydays as catching up.

## Cause
The posts each moved one crew, and one of the two new teams was then retired. The crew saved the move that stood. But while any move of a unit had lost to a retirement, the tree kept the unit under every parent that it had ever had.
So its first team and division went on listing its callers in doubt, and their evacuations bound it.

## Fix
A unit that has saved the winner prefers it to every earlier move, so it has left those parents (`Overlay::place`).

That left it under the retired team, whose division listed its callers as `stale` until a post moved it again. A crew that had heard of the retirement signed nothing, so it looked the same as one that was cut off and took itself to be in that team.
A crew now signs a departure that [gives the move up](../lost-moves.md), and a team is out once each of its crews has. The posts keep the alarm `change_lost` until someone moves the unit again.

## What failed
The checker was once made to allow such a list, and a second reader refused that: the list stayed `stale` with every link whole.

## Test
Three tests in `units::conflicts` play a crew and a team, with and without a rival move. `topology::tests` has the rules, and `lists_of_maydays_settle_after_moves_and_a_retirement` plays the seed.
