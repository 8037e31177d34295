Status: fixed

# 334: A point placed by hand is not saved again after a lost disk

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A caller stood where a hand had put it, and the radio lost its disk. Its mayday was raised again with no position, though the handset reported every 2 s. The fix of 321 was incomplete.

## Cause
The gateway remembered for good that the node had that point.

## Fix
The gateway keeps on its disk when the point was placed, or its handset took over, and whether the node has confirmed a position since. In each start of the node it weighs the point against the node's position (`uplink/positions/standing.rs`).

| the node's position | the point |
| --- | --- |
| is the point, or is surely later | is not saved |
| is surely earlier | is saved |
| can't be put in order with it | is saved only if the node never had it, and it would move no other caller's mayday |
| is missing | is saved if the node never had it, if its handset is the caller, or once the node has been current for 60 s |

Where it is withheld in doubt, the handset is told to place itself again.

## What failed
Saving it again after every start would make an old point look new. Comparing at every report would fight another program that gives the position.

The first fix saved the point unless the node had that very point. A model that tested it from outside let a tablet stand idle, raised a mayday 44 km away through the API, and restarted the node.
The tablet's old point was saved as new, and the mayday moved to it. Saving a standing point only on a node with no position would lose one that was placed while the node was down.

The second fix believed a stale reply, and kept no time with the debt. Another model testing from outside moved a later mayday 44 km in each way.

The third fix forgot the time once the node had confirmed the point, and a third model broke it in three ways. An emptied radio got an older position back from its crew, and kept that in silence.
A radio stops being stale before its lost positions are back. And a point that had never been saved beat a mayday whose age a restart had lost.

## Cost
A handset that stands idle gives an emptied radio no position until a minute after the radio has caught up, unless it is placed again.
One more local read for each position that is saved or stands. The gateway's file changes twice for each new point placed by hand, and for each change of handset.
A node that is restored from a backup with an older position keeps that one, with its age, until the handset is placed again.

## Test
`test_a_point_placed_by_hand_is_saved_again_only_if_it_is_lost_for_good`, `test_no_restart_puts_an_idle_point_placed_by_hand_over_a_later_position` and
`test_a_point_placed_by_hand_while_the_node_is_down_replaces_its_position_after_a_reboot` in `interop/test_tak_places.py`.
`test_no_lost_disk_puts_an_idle_point_placed_by_hand_over_a_later_mayday` and `test_a_point_placed_by_hand_while_the_node_is_down_gives_way_to_a_later_mayday` failed with the second fix.
The first test above took the place of one that wanted the point saved again by an emptied radio that heard no one. `test_a_caller_s_point_placed_by_hand_is_saved_again_on_a_radio_that_hears_no_one` keeps that for a caller.
`interop/test_tak_hand_points.py` has two of the third fix's faults. The three scripts that showed them are right now.
