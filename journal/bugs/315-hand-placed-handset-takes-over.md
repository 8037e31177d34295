Status: fixed

# 315: An idle, hand-placed handset takes over the radio's position

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A phone lost its GPS fix for one report. Another handset's old, hand-placed point, 44 km off, was saved as fresh, and the phone stayed refused.
`5f514d1` is right, so it came with the fix of 313.

## Cause
A point that had been reported before could take the position over, and then held it like a fix.

## Fix
One rule now covers 315, 317 and 320: the position is the caller's while a call is open, and otherwise it changes hands only with a new fix.
A point placed by hand is new the first time that it counts. After that it is only offered again for the handset that has the position, which keeps 313 fixed, and it keeps no other handset out.

## What failed
Undoing 313 would lose a point that was placed while the node was down.

## Cost
A handset with a receiver takes over from one that stands where a hand put it, unless that one has called. The other is told.

## Test
`test_an_idle_point_placed_by_hand_takes_over_from_no_one` in `interop/test_tak_places.py`.
