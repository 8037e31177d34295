Status: partly fixed

# 701: A roll call said "everyone" past a crew that was cut off

## Found by
A model testing from outside, on real processes.

## How it showed
A radio joined a crew that had been behind a ridge for 80 s. An evacuation of its team was confirmed by all that `ic` knew of, the roll call was neither stale nor partial, and `order --wait` exited 0.

## Cause
`sight_of_roll_call` asked only whether the node holds the whole roll call. Lists of commands and maydays already looked at reach.

## Fix
A roll call and its tally name the units of the target that are out of reach or behind, and the issuer if that is. A wait goes on while there are any, and exits 3 if they remain.
An order to one device and a reassignment can gain no one, so only their issuer counts. See [roll calls](../roll-calls.md).

A dead relay looks the same as one that is cut off, so its roll calls are partial even when all its known devices have confirmed through the next crew. A node takes up to 75 s to notice a lost path, and a radio that no crew has heard can't be named at all.

## What failed
Nothing. Having each crew confirm an order too would close the 75 s. It was not built, as it adds bytes to every order's way back and still misses the radio that no one has heard.

## What is left
A second reader, a model, did not accept that window as a limit, since a design that closes it is known. An order that is given just after a ridge can still pass for whole:
`open_no_roll_call_is_whole_before_a_ridge_has_been_noticed` shows that. The roll call should stay `partial` until each crew in the target has confirmed the order, and the checker and
the audit should then require word of each since the issue. Receipts outrank cards on a link, so a crew's confirmation must also not overtake its newcomers' cards.

## Cost
Nothing on the air or on disk.

## Test
`roll_calls::sight`. With the planted bug `say-everyone-past-a-ridge`, four of its tests fail, and the checker fails 12 of the first 30 swarm seeds from 1000 that draw a newcomer behind a ridge. The audit has `whole_means_in_reach`.
