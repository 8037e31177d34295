Status: fixed, as a doubt

# 800: The roll call on `ic` omits a target that the issuer has in doubt

## Found by
Swarm seed 39, once the checker compared `maybe_left` between nodes.

## How it showed
`d1` gave a notice to `d1-s2-c2`, and later died. While it was dead, a radio of `d2` spent 3 s in that crew, did not get the notice, and went on to other crews of `d1`.
`d1` came back on an empty disk, and `ic` restarted. At the check `d1` named the radio under `maybe_left`.
`ic` had it in no list, and gave "9 of 9 applied", neither `stale` nor `partial`. The manual says that both give such a name.

## Cause
A stay whose times are lost was worked out by each node for itself (`undated_leavers` in `views/roll_call.rs`), and was on no replicated list.
`ic` does that only for a device that is from outside the issuer's division and is now outside it too (`answers_for` in `sync/leavers.rs`).

A second hole lay beside it. As `ic` began to stand in for a dead issuer, it weighed only the stay that had just ended. A visitor who had been in the target, and went home
by way of another crew of that division, was then in no node's roll call, even with all its times known.

## Fix
Whoever first weighs a stay against an order, and can't date it, puts the name on the [second list](../roll-calls.md). That is the issuer, or `ic` in its place, when either the card or the order is new to it.
Every node then gives the name under `maybe_left`, and a cancellation follows the radio, which it had not. When a visitor leaves the issuer's division, `ic` weighs all the stays on its card.

A node that has ruled a device out, and later loses the times, still doubts it alone. That is never a true target. The reads that work it out were kept, as an order on a released disk has no second list.

## What failed
These were weighed, and not built.

- **Have `ic` work out the doubt for every device.** After each of its restarts it would doubt everyone who had ever left a target, and no cancellation would follow them.
- **Wait for proof before listing.** A node takes a move's time from the first copy of the card, so little proof can come later, and `ic` would look complete meanwhile.
- **A rung that takes a doubt back.** Two nodes weigh stays, and one with an older card could take back the other's true doubt.

## Cost
Nothing while times are known. Otherwise it is one more set of receipts for each such order. The list only grows, so a device that had left before the issue can stay in doubt for that order's life.

## Test
In `roll_calls::visitors`, `every_node_names_one_whose_stay_no_one_can_date_and_a_cancellation_follows_it` and `a_visitor_who_goes_home_by_way_of_another_crew_while_the_issuer_is_dead_has_left`. Both failed before the fix.
The checker lets no node keep a doubt about a true target to itself. A restart from before the order no longer excuses any other doubt, nor does one of a device that has not moved since.
