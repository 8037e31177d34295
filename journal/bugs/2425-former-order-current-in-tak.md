Status: fixed

# 2425: TAK showed a former division's evacuation as current

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A division evacuated a team by name to the north. The team moved, and was sent south. Its handsets had both alike. A radio's handset had any former unit's order unmarked.

## Cause
The gateway went by the target alone, as the console had in [2085](2085-former-divisions-order-looks-current.md), and asked only on a unit.

## Fix
It has the console's rule: an order is a former unit's if its issuer, or all that it names, is in none of the node's chains. A unit that no longer lists it says `NO LONGER FOR THIS UNIT`. A node that still lists it, as a radio does, sends it again under `YOUR FORMER UNIT'S`, and it can still be answered. A feed marks one that a move has taken out of its list.

## What failed, or was set aside
A stale node sets no mark, as its chain may be from an old disk, and to call a current evacuation a former one is the worse mistake. Nor does one that can't place its crew. That guard first looked for `ic` at the end of the chain, where the other chains had been added, and so turned off the whole fix on radios. The tester's script showed it. A feed does not end the order, as that would erase a standing area from the agency's map.

## Cost
A radio that has such an order reads the status and the units once more for each.

## Test
`test_a_former_division_s_order_to_the_unit_by_name_is_not_current` in `test_tak_former_units` failed before.
