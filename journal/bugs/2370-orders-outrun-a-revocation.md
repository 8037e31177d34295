Status: fixed

# 2370: An order that follows a revocation can reach the stolen radio

## Found by
Reading. It was then shown in the simulator.

## How it showed
`ic` revoked a radio, and ordered an evacuation as soon as that had returned. The radio got the order in 9 of 20 seeds. The roll call says so.

## Cause
Orders go ahead of all else and take the spare links too. A revocation goes with the roster.

## Fix
For a minute after it has revoked or replaced a radio, or has heard that the other post did, a post signs that radio's id into each order (`sync/just_shut_out.rs`). The list is saved, so a restart does not lose it.
A unit that gets such an order ends the radio's session before it sends anything, and opens none for a minute. The revocation is due by then. So the news takes every way that the order does, and no order waits.

Only the revocation lasts. [2802](2802-barred-radio-is-welcomed.md) has what happens if it is voided as a thief's.

A lower unit signs the radios of its own that it knows to be revoked in the same way. It may be captured, and must silence no one. So a crew keeps only that order from the radio, and does not broadcast it while that radio has a session.
A unit could always withhold its own order, so this gives a thief nothing. Any issuer goes on naming a radio for as long as its crew is out of reach, as the two records then arrive together.

That leaves the issuer which has not heard. So the reply to `revoke` now waits, within its 5 s, until each unit on the way to the radio's team has said that it and all below it have the news. After that no order can reach the radio there, whoever gives it.
A replacement does not wait, as its reply brings the new key. To be sure of the old radio, revoke it first.

## What is left
An order names 32 radios at most, as each adds about 3 B to every hop of an evacuation. Any more go in [a list on each copy](../orders-and-revocations.md), which a radio that carries an order does not bring.

An issuer that is itself cut off from the revocation can't name the radio. Its packets are the same as if there had been none, and its order must not wait. The same holds for an order from before a crew's start once a post has been stolen ([2802](2802-barred-radio-is-welcomed.md)):
the crew can't tell a radio that is truly revoked from a thief's victim.

## What failed
These were judged on paper. To send revocations in the orders' class is not enough, as their frame is lost three times in ten while the order's arrives. To have one ride on every frame with a later order costs about 85 B where its id costs 3,
and needs a rule for each of spare links, pieces and broadcasts. An unsigned hint would let a captured relay silence any radio. To withhold only that order would leave a net's key with the thief, which is why it then goes to each station alone.

For lower units we also weighed holding an order on each link until the revocation is acknowledged. That needs no list, but a link that is open only one way would then hold up an evacuation.
To put the post's signature in the order would cost about 80 B for each radio.

Four ways past the 32 were weighed later, also on paper.

| option | why not |
| --- | --- |
| Sign runs of ids | It covers one lost crew, and moves the bug to 32 runs. |
| Sign ranges that cover them all | It bars radios that were not revoked from an evacuation. |
| Let a full list make the order wait for the revocations on a link that has just returned | At about 80 B each, 34 cost that side 1.6 s and 500 cost it 23 s. |
| Put the rest in an unsigned list on each copy, cut down to the radios of that link's side | This alone has no cap and no wait. A copy without the list must lift the bar, or a captured relay could silence a radio on every path. It needs a rule for each of spare links, pieces and broadcasts. It was built later, and not cut down, as a relay may meet any radio. |

Some such list must cross with the order, or ahead of it, as the crew has no other way to tell these radios from the rest.

That a cut-off division can't revoke is no fault. If its relay could, so could whoever had captured it, and each radio that it revoked would have no mayday. The packets of the two are the same.

## Cost
By count, an order in that minute is 3 B longer, and up to 3 B more for each radio. Every order takes 16 B more memory. A revocation costs one short message on each link of the radio's team and above it, and its reply takes a round trip to the crews.

## Test
Three tests in `revoke::later_orders` failed without the fix: after a revocation or a replacement, after a restart of the post, and from the other post.
So did three more for lower units, for a crew that is cut off, and for 37 revocations at once. `nor_does_one_after_as_many_in_a_crew_that_is_cut_off` was an expected failure until the lists.
