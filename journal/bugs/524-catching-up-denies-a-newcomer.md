Status: partly fixed

# 524: A crew that is catching up says that its own newcomer is not under it

## Found by
A model testing from outside, on real processes, in 2 runs of 2. `5f514d1` has it too.

## How it showed
A crew started on an empty disk behind a ridge. An evacuation of a radio that had moved in got 403 "is not under" the crew, and clearing that radio's mayday got 403 too.

## Cause
Both writes went by the roster, without asking whether the node had caught up.

## Fix
Until a unit is ready, clearing a mayday that it does not list gives `catching_up`. The refusal of an order to a device now says that the node can't tell yet.

## What is left
That order is still refused, though promise 13 says that a node takes commands at once. An order to the crew is taken, and binds the newcomer.

## What failed
Taking the order was ruled out on paper. The empty disk is the same whether or not the radio has come, and in the second history the crew would sign an order outside its authority.

## Cost
None.

## Test
`catching_up::a_crew_that_is_catching_up_does_not_deny_that_a_radio_is_its_own` failed without the fix. `open_a_crew_that_is_catching_up_takes_an_order_to_its_newcomer` shows what is left.
The tester's case wants `catching_up` for the order too, so it still fails. The checker counts that answer to an order as a broken promise.
