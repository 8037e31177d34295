# An evacuation is one thing

The rule for one order held under every test, and the stitching between routes did not ([6000](bugs/6000-setbacks-stayed-on-their-route.md), [6001](bugs/6001-each-route-had-its-own-people.md), [6002](bugs/6002-cancellations-and-void-routes.md)). The options below were weighed on paper, and their sizes are counted, not measured.

## Where a setback lives

| option | why not |
| --- | --- |
| One register for each radio, under the first order | That order may be swept while a route stands, and an answer implies a receipt for an order that the radio may never have shown |
| Each answer lists the other routes' setbacks apart | It needs a new field on disks and in accounts, and grows with routes times starts |
| **Versions run on from route to route** | Chosen. It needs no new field, and the old rule reads it |

A first `accepted` stays a place in a set, or 40,000 answers to a changed route would each be a record. On a route that is not earlier, it counts as a setback under a start that is named after that route.

## Older disks

We first let every older `safe` that followed an `unable` on another route lapse. The recording of `32c7234d` showed how much true news that loses. A `safe` now holds if those setbacks are by the same start, on a route that it replaces, and of versions that a later answer can no longer have. An account's old marks still count.
On two rivals, "safe and then unable" and "unable and then safe" left the same records. Both are now unable.
A migration that rewrote the answers was dropped: it could outrank an `unable` that was still on its way.

## A stolen relay's removal

The plan was to keep those already taken, and take no more. But then an emptied post gets the account and not its removal, and gives an all-clear that other nodes deny for good. A removal makes no one safe, so it is always taken.

## What could not just be deleted

A unit that serves a leaver can't know that it has shown another route on an earlier radio, so someone who holds the roll call must still write that down (`bind_holders`). A radio must still hold back one route's end until it has the next (`holds_back_end`). Both now ask about the evacuation, and not about pairs of routes.

## A call-off's receipts

A rung of its own would have changed the questions on nets. No radio confirms the end of its last route while the evacuation goes on, so it is enough to ask for the ends of all the last routes.
