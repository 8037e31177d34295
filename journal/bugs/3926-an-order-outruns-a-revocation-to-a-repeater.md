Status: fixed

# 3926: An order can reach a revoked radio through a repeater that has just returned

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
With `--shape 2x1x1x4`, on links:

1. Cut the repeater off from the posts, and a radio off from everyone. Revoke the radio.
2. Wait 75 s, and order an evacuation of `ic`.
3. Let the radio hear the repeater. 20 s later, give the repeater its uplink.

In 2 of 3 runs the radio had the order, and was then told that it is revoked. In the one that was read closely, that took about a second, and the roll call listed it under `released` with `had_order`.
With a repeater that restarted beside the radio, it was 1 of 3 on an empty disk and 0 of 3 on an old one. On nets each case was run once, and held.

In the simulator it happens with a team's or a division's relay as the host too. Over ten draws, before the fix:

| the host | had the order |
| --- | ---: |
| a repeater, a team or a division, which serves the radio when its way returns | 137 of 150 |
| a repeater that meets the radio after a pass just long enough for the order | 20 of 50 |
| a team, likewise | 50 of 50 |

## Cause
The race of [2370](2370-orders-outrun-a-revocation.md). Orders stop naming a revoked radio once its crew has been in reach for a minute, but any relay can now be its host. One that returns gets its orders first, and the revocation with the roster or the history.

## Fix
Every copy of an order between two units lists the revoked radios that the receiver may not know of. [The design](../orders-and-revocations.md) has the rule, its cost and its limits.

The first fix did that for repeaters only, for their guests and 64 other radios. It left out every other relay, a restart, and the text of a cancelled order.

## What failed
The first form also sent every other relay the list, cut down to the guests in its advert. It changed nothing: the same 10 of 12 cases failed. This was not traced. The likely cause is that the session outlives the cut, so the
queued order leaves before the advert that names the guest has come. It was taken out.

| option, on paper | |
| --- | --- |
| List the revocations that a link may lack on every link between units | Built later. It covers a short pass too. |
| Go on naming the radio while any relay is out of reach | A repeater that has landed would keep the 32 places full, and an emptied relay gets old orders that name no one. |
| The host asks upstream about each guest before it gives an order | It costs honest guests a round trip for each hop, and can't help after a short pass. |

## Test
Seven tests in `found_ways`, from `a_repeater_that_missed_a_revocation…` on. The two whose names begin `nor_does_a_team` were expected failures. Two in `revoke::later_orders` give a false list.
