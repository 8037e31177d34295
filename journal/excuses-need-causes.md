# Each excuse of the judges needs a cause

## The problem

As doubts, `released` and `partial` came in, the checker and the audit were loosened to accept them. A model that read those changes found nine places where they accepted more than the node needs.

## What they require now

| answer | is accepted only if |
| --- | --- |
| `catching_up` for an order to a device | checker: the target has moved, is new, has had another radio, or is outside the unit. Audit: any 503 for a write comes from a node that is stale or catching up |
| a current list with no word of a team or division | that is empty at the read, and the list's `partial` names it |
| a cancellation that no longer awaits one who was pending or in doubt | it can have saved the cancellation |
| an applied name that comes into doubt | its radio has been changed |
| a row of `released` | `had_order` and `reply` say what the lists do, and every node has the same names |
| `maybe_left` in the audit | the issuer's roster did not have the device there at the issue |
| `maybe_late` | the radio has started since the issue |

## Three rules that were too strict

Each was built as asked, and run on swarm seeds 1 to 150 and then on the scenarios that once failed.

- **`maybe_unseen` needs a restart of the radio since the issue.** Eight seeds failed. A radio can't tell its first start from one on an emptied disk, so it needs the order's age.
  In seed 8 nothing restarts, and the cancellation follows a mover. The rule now also takes a start in the 10 s before, a restart of a unit above, a move or a broken path.
  It also takes a degraded link between the issuer and the radio. In seed 3723 of the bad links, an order from 13 s after the radio's first start was cancelled behind a link that lost 95%, and came 55 s after its issue.
  A hop that slow leaves the bounds on an age too wide to prove anything.
- **A name in doubt stays in some list.** Seeds 56 and 103 failed, where the radio had gone before the issue. The node is meant to drop a name once a card proves that. The rule now holds for a true target.
- **Every node has the same names in doubt.** Eight seeds failed. A stay whose times are lost or rough is on no replicated list, as the manual says of restarts. Only a post or the issuer may now differ, after a restart or a move within 20 s of the issue.
  To forbid it for a true target as well shows [bug 800](bugs/800-ic-omits-a-visitor-that-the-issuer-doubts.md), so that part is reverted.

## Two more, from fresh seeds

In both the node had said what it could not know, and the checker's list of causes was short of one.

- **Seed 6001631: a mover carried a cancellation.** A crew's uplink failed 0.4 s after the cancellation of another team's order. Then a radio that had shown the order joined that crew, and handed it over.
  No unit believes a device about an age, so the crew passed it on undated to a radio that was pending, which showed it with `maybe_unseen`. The checker saw an unbroken path, by the standby.
  Holding the cancellation until a dated copy comes was weighed and not built. It would keep a wiped radio's holder walking out, to spare another a sentence, and the wait would need an end, after which the doubt is back.
  The rule now takes one more cause: a device with the order in its inbox has come to the team, and that team is outside the target.
- **Seed 7003108: a mayday in a crew that seemed empty.** A radio left its crew, the crew was cut off, and the radio went back and called. After a restart the team's list lacked the call, and was `partial` with that crew's name, but not `stale`.
  The checker excused that only for a team that was truly empty. Had the radio's battery died instead, the team would have had the same packets, and then it may not be stale ([940](bugs/940-emptied-crew-passes-for-empty.md)). So no node could pass both.
  A list that names the unit is now excused if everyone in it lost the path to the node within a second of joining.
  A first try, that no word of the move *can* have reached the node, did not excuse this seed: a mover's old link lasts until the move is saved.
  One of the checker's own tests had manned its team with just such a newcomer. Its device now joins 2 s before the ridge, and the old history is a test of the excuse.

## Cost

None in the node.
