Status: open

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

## What is left
It stays under the retired team, whose division lists its callers as `stale`, until a post moves it again. The posts have the alarm `change_lost` meanwhile.
Take a crew that saves both moves and is then cut off. In one history it has heard of the retirement, and in the other it has not and takes itself to be in that team. It signs nothing in either, so the division holds the same records.

A third departure, named after the retirement, would end that for crews. It was not built: every rule that orders a crew's departures goes by their moves, and it would not cover teams.
The checker was made to allow such a list, and a second reader refused that: the argument needs a crew that is cut off, and the list stays `stale` with every link whole. So the checker allows none.

## Test
`topology::tests::a_crew_that_has_saved_one_move_has_left_though_a_rival_move_has_lost_to_a_retirement` covers the fix. `open_lists_of_maydays_settle_after_moves_and_a_retirement` is expected to fail.
