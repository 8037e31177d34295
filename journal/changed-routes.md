# Changing an evacuation's route

## The problem

A model that played a safety officer on 200 radios cut the road during an evacuation. A second order left two red cards on each phone, and cancelling the first
announced "Cancelled: Evacuate". Two acts can't be made to look like one by a client, as they travel apart.

## The design

A replacement is an ordinary evacuation whose signed action names every earlier order of that evacuation. `Routes::fate` in `crates/crdt/src/route.rs` says what has become of
an order, from the records held. The replica keeps an index of who names whom, and marks a named entry as `replaced`, which makes it dead as an expiry does. So the
replicator, the nets and the roll calls needed almost no case for it. The mark is not saved or sent.

An order with neither a zone nor a predecessor keeps its old action, and its bytes. A replacement costs about 7 B for each earlier order, and a zone 9 B.

## Options

None of these was built. Each was dropped on a history that breaks it.

| option | why not |
| --- | --- |
| cancel the old order and give a new one in one batch, with a flag | the two parts travel apart, so a radio can hold the cancellation alone. It also doubles the receipts on the air, and two kinds of cancellation of one order don't converge, as comparisons treat all cancellations as equal |
| keep the old order alive in the protocol, and hide it in views | a radio that comes late is sent the cut road first, and on a short pass may get nothing else. Nets would also wait for ever for receipts of an order that is never shown |
| name only the order before | a radio that has the first route and misses the second can't tell that the third ends the first, and the second is no longer sent |
| name the first order and a generation number | it can't tell a rival from a successor |
| "the evacuation is off" means that its first order is cancelled | a radio that only the replacement follows may never get that cancellation, or its sweep, and would go on leaving for ever |

## Decisions that took thought

**A cancellation names the rivals that its writer knew.** With none, it is final by itself, so the common case depends on no second record. With some, it takes effect only
where those are accounted for. Its mark on the wire and on disk is an id that no node has, so other cancellations keep their bytes.

**Each cancels the other's route.** Both writers meant the evacuation to go on, so it does, with a doubt. Cancelling again cancels the first order, which is the one record that both can still add.

**The old orders get cancellations of their own, but only at the end.** Otherwise the sweep of a replacement would bring the old route back. No order of an evacuation is swept while it is
in force, as a radio takes a swept order for a cancelled one, and the old roll calls hold the `unable` answers. Until the old order has its own end, an ended replacement is still
sent to whoever holds the old order.

**Who is bound.** My first plan was to sign the departures as any new order does. That loses a crew which left between the two orders: the old order follows it, and is dead, and
the new one would not. So a replacement signs the departures that the old one signed, is judged by the first order's age, and binds within the first issuer's unit.

"Exactly those whom the old order binds" left one case open: a radio that has shown the old route, and has then moved itself to another crew. The old order no longer binds it, but its page
still shows the cut road, and the old roll call counts it. A team-mate's radio would even have shown neither order, as it holds the replacement without being bound. So a replacement
also goes after every radio that has shown an order that it replaces. The radio knows that of itself, and whoever holds the roll call records it as carried off.

**A thief's replacement replaces nothing,** once the theft is known. Nor does one that only a radio says has expired, or a captured radio could end an order that way.

## Checks

`replica/commands/routes/model.rs` plays every history of four acts by two units, and gives a third node every subset of its records with each record last.
My first version let a unit catch up only as it acted, and so never reached the history in which each cancels the other's route. The test now requires that all six fates occur.
The whole-node test of that history then found a real fault: the radio took the route that it had already shown as cancelled for the one that remained, and announced the end of both.
