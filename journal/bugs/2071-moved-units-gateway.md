Status: fixed

# 2071: A moved unit's TAK gateway kept to its old chain

## Found by
A model testing from outside, with the outside cases `connectors/moved_units_gateway_misses_evacuation` and `connectors/moved_units_gateway_keeps_old_order`.

## How it showed
It never showed the new division's evacuation, and gave the old one's orders as standing.

## Cause
It read the chain once. An order that left the list was looked up by id, and nothing asked whether it still bound the unit.

## Fix
It reads the chain with each list. An order that a current node neither lists nor has in its chain is told as `NO LONGER FOR THIS UNIT`, with word that it is not cancelled. It stands again if the unit returns.

## What failed
That first went by the status's one chain. A tester found that a unit whose move is unsaved then lacked the evacuations of its other chain. The gateway now adds each `also_under` from the list of units.

## Cost
One more read of the status for each change, and on a team or a crew one of the units.

## Test
`MovedUnitTest` in `test_tak_moves` failed on the released build. Both cases are right.
