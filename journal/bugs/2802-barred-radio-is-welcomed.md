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
So news that a post is distrusted lifts every bar, and no order bars anyone for the next minute. A start that knows of such a theft counts as that news.

## What failed
With only the hole closed, the victim lacked its evacuation 45 s after the heal.

## Cost
For that minute an order can overtake an honest revocation, as before 2370. We prefer that to a withheld evacuation.
A crew that first gets such an order over a minute after the news, as by a move, still keeps the victim out for a minute.

## Test
In `revoke::later_orders`, `a_radio_that_an_order_has_shut_out_gets_no_session_while_its_revocation_is_held_up` failed without the first change, and `an_order_does_not_keep_out_a_radio_whose_revocation_was_voided` without the second.
