Status: fixed

# 524: A crew that is catching up says that its own newcomer is not under it

## Found by
A model testing from outside, on real processes, in 2 runs of 2. `5f514d1` has it too.

## How it showed
A crew started on an empty disk behind a ridge. An evacuation of a radio that had moved in got 403 "is not under" the crew, and clearing that radio's mayday got 403 too.

## Cause
Both writes went by the roster, without asking whether the node had caught up.

## Fix
A unit that is catching up, or ready but stale, answers 503 `catching_up` to an order for a device that it does not list as its own, and to the clearing of such a device's mayday. The message says which units
it has not heard, and what to do instead: an order to the crew is taken at once, and binds the newcomer. 403 now always means that the node knows.

## What failed
Taking the order was ruled out on paper. The empty disk is the same whether or not the radio has come, and in the second history the crew would sign an order outside its authority.

## Cost
None.

## Test
`catching_up::a_crew_that_is_catching_up_or_stale_does_not_deny_that_a_radio_is_its_own`. It replaces an expected failure that wanted the order taken.
The checker counted `catching_up` for any order as a broken promise. It now allows that where it allowed 403 before: for an order to a device, from a unit below `ic`.
