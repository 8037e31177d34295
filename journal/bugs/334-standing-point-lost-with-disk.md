Status: fixed

# 334: A point placed by hand is not saved again after a lost disk

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A caller stood where a hand had put it, and the radio lost its disk. Its mayday was raised again with no position, though the handset reported every 2 s. The fix of 321 was incomplete.

## Cause
The gateway remembered for good that the node had that point.

## Fix
It remembers which start of the node had it. In any other start it reads the node's position, and saves the point if the node has none.
A standing point replaces another position only if it is owed: the node has confirmed no position since the point was placed, or since its handset took over. The gateway keeps on its disk since when that is so.
A position that the node has had from another program since then stands. A node that has no position, and whose reply is stale, may yet get one back, so only a caller's point is saved then.
If a restart has lost the age of the node's position, an owed point replaces it.

## What failed
Saving it again after every start would make an old point look new. Comparing at every report would fight another program that gives the position.

The first fix saved the point unless the node had that very point. A model that tested it from outside let a tablet stand idle, raised a mayday 44 km away through the API, and restarted the node.
The tablet's old point was saved as new, and the mayday moved to it. Saving a standing point only on a node with no position would lose one that was placed while the node was down.

The second fix believed a stale reply, and kept no time with the debt. Another model testing from outside moved a later mayday 44 km in each way.

## Cost
A handset that stands idle gives an emptied radio no position until the radio has caught up.
One more local read for each position that is saved or stands. The gateway's file changes twice for each new point placed by hand, and for each change of handset.
A node that is restored from a backup with an older position keeps that one, with its age, until the handset is placed again.

## Test
`test_a_point_placed_by_hand_is_saved_again_only_if_it_is_lost_for_good`, `test_no_restart_puts_an_idle_point_placed_by_hand_over_a_later_position` and
`test_a_point_placed_by_hand_while_the_node_is_down_replaces_its_position_after_a_reboot` in `interop/test_tak_places.py`.
`test_no_lost_disk_puts_an_idle_point_placed_by_hand_over_a_later_mayday` and `test_a_point_placed_by_hand_while_the_node_is_down_gives_way_to_a_later_mayday` failed with the second fix.
The first test above took the place of one that wanted the point saved again by an emptied radio that heard no one. `test_a_caller_s_point_placed_by_hand_is_saved_again_on_a_radio_that_hears_no_one` keeps that for a caller.
