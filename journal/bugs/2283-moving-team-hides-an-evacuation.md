Status: fixed

# 2283: The pages of a team that was being moved played down an evacuation that bound it

## Found by
A model testing from outside, in Chromium, with the case `moving_teams_page_hides_a_binding_evacuation`.

## How it showed
A team was moved to a division whose relay was down, and its old division then evacuated it. The team's page had no banner, news or sound. Its phones had the order in amber, as *Your former unit's*.

## Cause
The console took the status's `chain` for all who can give the node orders. That named the new division already, while the team was still `also_under` the old one. The gateway had the same fault ([2071](2071-moved-units-gateway.md)).

## Fix
`withAllChains` adds each `also_under` from the list of units, and both pages judge orders by that. If that read fails, a phone marks no order as a former unit's, and a unit's page goes by the chains that it last read.

## Cost
A team, a crew or a phone reads the units from its own node with each list that has an order from outside its chain, or one for only a part of the unit. That takes no air. It was not measured on a large tree.

## Test
In the console's `chains.test.js`, "the old division's evacuation is grave for as long as a move is unsaved" failed without the fix.
