Status: fixed

# 2802: A radio that an order has shut out is welcomed anyway

## Found by
A model that tested the fix of [2370](2370-orders-outrun-a-revocation.md) on real processes.

## How it showed
A crew had an order that named a revoked radio, and lost contact before the revocation came. It refused each of the radio's hellos, and yet the radio had the order 8 to 28 s later, in four of four runs.

## Cause
The link repeats a welcome by itself. The node withheld the first copy, and did not tell the link to forget the hello.

## Fix
It now does.

The hole had hidden a second fault, which the tester foresaw. If a thief's revocation is voided, an honest post's order still names the victim, and a crew behind a ridge would keep it from its evacuation for a minute.
So news that a post is distrusted lifts every bar, and no order that may be older than that news bars anyone. A start that knows of such a theft counts as that news.

## What failed
With only the hole closed, the victim lacked its evacuation 45 s after the heal.

We then ignored all bars for a minute after the news. A second tester showed that this reopened 2370 at every start, however old the theft. It now goes by the order's age.

## Cost
Once a post has been stolen, an order from before a unit's start can overtake an honest revocation there, as before 2370. We prefer that to a withheld evacuation.

## Test
In `revoke::later_orders`, `a_radio_that_an_order_has_shut_out_gets_no_session_while_its_revocation_is_held_up` failed without the first change, and `an_order_does_not_keep_out_a_radio_whose_revocation_was_voided` without the second.
`an_old_theft_of_a_post_does_not_let_a_later_order_overtake_a_revocation` failed with the fixed minute.
