Status: open

# 1582: A post's list of orders passes for whole without a replaced relay's order

## Found by
Swarm seed [1580430](1582-1580430.toml), at `2b59eb23`.

## How it showed
`ic` replaced a crew's relay while the deputy was paused, and the new relay gave an evacuation. The deputy resumed, and replaced that relay twice, as stolen.
A minute later `ic` and the division listed the order with the doubt `stolen_order`. The deputy's list lacked it, and was neither stale nor partial.

## Cause
By reading, the deputy withholds a rival relay's orders until a claim comes (`sync/thefts/rivals.rs`). Once that relay counts as stolen, no claim comes, and the list no longer says that it is in doubt.

## Test
`units::open::open_a_post_that_replaces_a_relay_twice_unheard_lists_its_rivals_orders`, which rests on one draw.
