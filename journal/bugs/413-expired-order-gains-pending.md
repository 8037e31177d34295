Status: fixed

# An expired order gained targets

## Found by
A model testing from outside, on real processes.

## How it showed
Everyone confirmed an evacuation, and it expired. A radio that joined the crew 25 s later was pending from then on.

## Cause
A roll call took today's members for targets, whether or not the order had expired.

## Fix
A roll call leaves out a device only on proof that it came after the expiry. The issuer has that when a card's move is surely later, and none of its stays was in the target. A card's time now has a bound on each side, so that
a paused relay can't make a move look late. `ic` has the proof when it enrols a radio, or when an order comes later whose age shows that it had expired by then. Either records it as a receipt, so every node agrees and no restart loses it.

**What can't be known.** No node reads a wall clock, so a restart loses a span of time. Take a radio that is off for an hour and then joins the crew out of range, and one that joins at once and is then off for an hour.
If an order stood for a while in that hour, only the second was its target. Each comes back with the same disk, and every node is in the same state.
So the issuer lists a device after an expiry only on proof that it came in time, and otherwise puts it on a [second list](../roll-calls.md). Every node names it under `maybe_targets`, outside `targets`, and a wait exits 3. A radio whose card doesn't date its arrival is treated alike: one that has restarted, placed itself again or moved on within the target before the issuer has heard.

The same goes for an enrolment, if `ic` restarts before it hears of the order. One that an earlier release made after an expiry may still be pending. That release recorded nothing that puts the two in order for a command to
the whole incident or to a device. The name is pending until the order is swept, an hour after its expiry, as it was under that release.

## What failed
Going by the issuer's list once the order had expired. That dropped real targets (bug 414), and was undone.

Reading the proof for an earlier release's enrolment from its list of targets was rejected on paper. `ic` keeps no list for the whole incident, and any restart of an issuer added the new radio to the others.

Listing no one after an expiry. An issuer that was cut off until then would name none of those who missed the order, which is the worse mistake.

## Cost
By count, one receipt for each latecomer and expired order, and 1 or 2 B on a card whose move has a time.

## Test
`last_word_roll_calls::an_expired_order_gains_no_target` and `an_expired_order_gains_no_target_when_its_issuer_restarts`. `a_replacement_is_not_pending_for_an_order_that_had_expired_before_ic_heard_of_it` has the late order. Three more there hold that no real target is dropped.

`an_expired_order_only_may_have_been_for_one_whose_restart_has_lost_the_time_of_its_move` covers the doubt, and fails with the planted bug `take-a-latecomer-for-a-target`. Two tests that had required `pending` of a target whose move can't be dated now require `maybe_targets`.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. A radio that an earlier release enrolled after an order's expiry can be `pending` until the sweep.
The node can't tell which came first, so that radio belongs under `maybe_targets`. At its first start on a disk of records 1 or 2, `ic` now puts each enrolled radio that lacks an expired order on a rung of its own, which every node shows so.
The second list would not do, as an earlier release may have put the radio on the first. A name that was awaited before it got its new radio stays `pending`.
`a_radio_that_an_earlier_release_enrolled_only_may_have_been_a_target_of_what_has_expired` covers it, on a present disk whose format row is set back.
