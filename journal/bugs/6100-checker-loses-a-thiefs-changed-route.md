Status: fixed

# 6100: The checker takes a thief's changed route for an order that no client issued

## Found by
A model that ran 400 fresh seeds with `--audiences --extras --routes --answers --leaders` on `32c7234d`.

## How it showed
Seeds 77400042, 77400171, 77400234, 77400306 and 77400315 were wrong: a radio showed an order "which no client issued".

## Cause
The checker was at fault. In each history a stolen relay gives an evacuation, and then changes its route, by a call that the history has.
The checker ignores a thief's replies, as they prove nothing elsewhere. So it had no id for the first order, and dropped the call that named it.

## Fix
It keeps the id from a thief's reply, and uses that only to read a later call's `replaces`. Both orders are then judged as a thief's. The five seeds pass with the node of `32c7234d`.

## Cost
None. An order that matches no call is still wrong.

## Test
`a_stolen_relay_may_change_the_route_of_its_own_order` in `crates/checker/tests/histories/thefts.rs`.
