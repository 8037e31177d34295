Status: fixed

# 1264: A post's list of orders is whole without those of a relay that it doubts

## Found by
Seed 12195 of `echelon sim --season replace_relay,deputy`.

## How it showed
`ic` gave its orders as current without a strike team's notice that its division had listed.

## Cause
Both posts had replaced that team's relay, and `ic` had said that one was stolen. Until a claim says which is running, it refuses the orders of the other post's relay. Nothing told its reads so. We had blamed its old disk, which played no part.

## Fix
Meanwhile that post names the unit under `partial.behind`, in its list of orders and in the roll calls of that unit's orders. It sets aside what it refuses, and merges that in the step that brings the claim. While it holds any, its list is also `stale`, with that unit as `unheard`.

## What failed
`partial` alone left the seed wrong, as the promise asks for `stale`. And without setting them aside, the list would be whole from the claim until the next comparison.

## Cost
A post keeps up to 1,024 such orders in memory. Nothing changes on the air.

## Test
`a_post_s_list_is_stale_until_it_has_the_orders_of_a_relay_that_it_doubted`.
