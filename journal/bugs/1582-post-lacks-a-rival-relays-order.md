Status: fixed

# 1582: A post's list of orders passes for whole without a replaced relay's order

## Found by
Swarm seed [1580430](../../scenarios/once-failed/1580430.toml), at `2b59eb23`.

## How it showed
`ic` replaced a crew's relay while the deputy was paused, and the new relay gave an evacuation. The deputy resumed, and replaced that relay twice, as stolen.
A minute later `ic` and the division listed the order with the doubt `stolen_order`. The deputy's list lacked it, and was neither stale nor partial.

## Cause
A post withholds a rival relay's orders until a claim says which relay runs, and its list was `stale` only while that rivalry lasted. A second replacement ends the rivalry with no claim, so the orders stayed withheld in silence.
After a theft the post is right to refuse them, but it had the alarm only in its status, and only after the next comparison. With no theft it simply lacked a valid order until then.

The seed's verdict had a second cause. The checker took the stolen relay to be the one that ran when the paused deputy was asked, and not the one that ran when it answered, 29 s later.

## Fix
A list is `stale` while anything of its units is withheld. Once the rivalry is over, a withheld order becomes an alarm if its key was stolen. Otherwise it is taken after 20 s, as a replacement can overtake its word of a theft.
A post's list also has `stolen_order` for each refused order that it lacks.

## Test
`new_relays::rivals::a_post_that_replaces_a_doubted_relay_never_lists_its_orders_away_in_silence`, which failed without the fix. It replaces the test that played the seed, which now keeps every promise.
