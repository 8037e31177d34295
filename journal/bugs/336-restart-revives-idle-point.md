Status: fixed

# 336: A gateway's restart makes a point placed by hand look new

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A phone had no fix, and a tablet stood idle at a point placed by hand 44 km off. After a restart of the gateway that point was saved as fresh. It is the rest of 315 and 326.

## Cause
The gateway kept neither that point nor which handset gave the position.

## Fix
The memory has both. The standing point of the handset that gives the position is saved only if the node lacks it, as in 334.

## What failed
Keeping the point alone would have a lone handset told after each restart that another gave the position.

## Cost
A write of the memory when a point is placed by hand, or the position changes hands.

## Test
`test_a_restart_of_the_gateway_makes_no_point_placed_by_hand_new` in `interop/test_tak_places.py`.
