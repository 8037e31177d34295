Status: fixed

# 2247: "No order stands" for a crew that was being evacuated

## Found by
A model that tested real processes from outside.

## How it showed
A crew could not save its move. Its radio showed the old division's evacuation, and its lists of orders were whole and empty.

## Cause
Lists went by the paper tree alone.

## Fix
An evacuation is also listed for each unit that has a part of [its ground](../ground.md), or a radio that it follows.

## Cost
None.

## Test
`roll_calls::on_the_ground::the_old_chain_keeps_a_unit_until_its_new_parent_has_the_move` reads those lists.
