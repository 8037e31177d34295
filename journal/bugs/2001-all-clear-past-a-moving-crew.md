Status: fixed

# 2001: A roll call turned whole past a crew that was being moved

## Found by
A model that tested real processes from outside: the outside case `tree/all_clear_past_a_crew_that_is_being_moved`.

## How it showed
A crew was behind a ridge with a newcomer, and `ic` moved it on paper. The old division's evacuation still bound it, but the roll call was whole at 4 of 4, and `--wait` exited with 0.

## Cause
Delivery followed both chains of a moving unit. The roll call's sight, its age and the crew's own answer each walked the tree again, by the paper alone.

## Fix
All of them ask for [the order's ground](../ground.md), which tries the rule of delivery on each crew that is moving. A division is now told whether the crews that are moving out of it are in reach.

The same mistake was in three more places. A list of maydays left such a crew out without saying so. A message to its old team neither reached nor awaited it. A moving unit's list of orders lacked the old chain's evacuations.

## What failed
Awaiting the crew was not enough by itself. It did not answer an order that no longer named it on paper, so the roll call would have been partial until the move was saved.

The old division could hold a moving crew's maydays too. That was not built, as every rule for dropping a leaver's mayday goes by the paper. Its list says `whole_on`, and names the unit that has both.

## Cost
An advert names each crew that is moving out of the division, until it has saved the move.

## Test
`roll_calls::on_the_ground::a_hidden_crew_that_is_being_moved_keeps_its_old_chain_partial` failed without the fix. The test after it guards against `partial` for good.
