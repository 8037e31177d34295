# False "safe", leaders' turns and crossed routes

## The problem

[The outside check](outside-check-safety.md) found six wrong answers, 3580 to 3585. Three could show someone as safe who was not. Each had a rule that depended on when a record came, or on a record that did not say what its writer knew.
No option below that was dropped was built. Each fell to a history, not to a measurement.

## The maydays of those who have left (3582)

| option | why not, or why |
| --- | --- |
| The issuer's roll call is partial while anyone whom it counts has left | It still lists a caller as accounted for, and `--wait safe` could never succeed there |
| A post takes the account back when it sees a mayday | The account would not return with the clearing, and the issuer could give it again meanwhile |
| Every holder of a roll call gets the maydays of all its targets | It sends more in every evacuation with a move, for people who are listed as not safe anyway |
| **It gets those of the people whom it would count as out** | Chosen. It is one more case in `wants_maydays_of`, so pushes, comparisons and clearings follow. Nothing more is sent until someone says `safe` or is accounted for |

It also mends a history that the check had not tried: a safe radio leaves, loses its disk, calls mayday and dies. It never has its answer to mark. The mark stays, as it reaches the issuer with the answer itself.

## Fixes that came before the answer came back (3581)

The bug's file proposed to judge the answer against this start's fixes. That misses a radio that restarts once more, or dies, before it has the answer. So there are two rules.

- Any node above the radio, and the radio, holds a `safe` against the last position if another start gave that, and is not known to be the earlier. Positions don't say whether they were measured, so a point placed by hand counts here.
- The radio keeps up to 15 circles that cover all its measured fixes, and judges each answer of another start by them once. A list of points would have to drop some, and could miss a visit. One circle withdrew, by my arithmetic, the answer of anyone who walked away further than the area was near.

Asking what else was like it found two more. Only standing orders were judged, so a route that was cancelled in favour of a cancelled rival kept its `safe` inside the area. And a `safe` whose details were lost with the disk was never judged at all.

## A leader's turns (3580)

| option | why not, or why |
| --- | --- |
| Each call names the one before it, and the relay holds it back | It saves a round trip for each waiting request. But it costs 8 B in a frame that an order only just fits, and a relay that has restarted can't tell whether the earlier call is over |
| **The radio sends one write at a time** | Chosen. The relay keeps each outcome, and a deadline kills late copies, so "over" is final. Nothing on the wire changes |

An evacuation now waits one round trip for each order of that leader's that is ahead of it. It waits for no account.

## Calling off crossed routes (3585), and a lapse (3583)

[The first design](changed-routes.md) cancelled the first order, as "the one record that both can still add". But that record may be there already. A replacement that is born cancelled would name what its writer knew, but a radio is sent only the cancellation of such an order, and its sweep would bring the routes back.
So a cancellation that names no rival now replaces one that does. Comparisons had treated all cancellations as equal, and now cover the rivals. Other cancellations keep their digests.

That also let the cancellation which follows an expired replacement say what it is. I thought of a new type of inbox entry for it. But no expiry has an entry, so a client must already read an order's state to know that it is over.

## What the swarm and the checker lacked

| bug | the swarm | the checker |
| --- | --- | --- |
| 3582 | seldom moved someone who was out, and then raised their mayday or replaced their radio. Each seed with answers now does | judged maydays only on the posts, and no answer of a device that had two radios. It now judges both |
| 3580 | seldom had two requests of one leader waiting. Each seed with leaders now has four | put two orders in sequence only if the first had been acknowledged |
| 3583 | gave a replacement its old order's lifetime, so it never expired first. `replace_expires_s` does that | excused the `cancelled` entry |
| 3581 | has no step that places a fix or stops a receiver. It still has none | still does not judge `safe` against positions |
| 3585 | cancels only one route. It still does | |

The three options had never been drawn together. Of the first 100 such seeds, 40 were wrong. Nearly all were the checker's: it did not know that an `unable` holds for every route, and so asked the record for a line under each.
Three were real: [3700](bugs/3700-replacement-misses-the-old-issuer.md), [3701](bugs/3701-new-radio-drops-a-former-units-account.md) and [3702](bugs/3702-safe-looks-half-a-second-newer.md). My first fix of 3701 gave a replaced radio no past at all, and the gate's seed 9 caught that.

## Limits

- A request that was on its way when its radio restarted is not put in order with those of the next start. Their deadlines could tell, but only to within the delay of a reply, and to refuse an evacuation wrongly would be worse.
- A radio that is away until the old order has been swept can't tell a lapse from a cancellation, and shows the latter.
- An account does not end with a position.
