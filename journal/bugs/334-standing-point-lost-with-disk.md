Status: fixed

# 334: A point placed by hand is not saved again after a lost disk

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A caller stood where a hand had put it, and the radio lost its disk. Its mayday was raised again with no position, though the handset reported every 2 s. The fix of 321 was incomplete.

## Cause
The gateway remembered for good that the node had that point.

## Fix
It remembers which start of the node had it. In any other start it reads the node's position, and saves the point unless the node has it.

## What failed
Saving it again after every start would make an old point look new. Comparing at every report would fight another program that gives the position.

## Cost
One more local read for each position that is saved or stands.

## Test
`test_a_point_placed_by_hand_is_saved_again_only_if_the_node_has_lost_it` in `interop/test_tak_places.py`.
