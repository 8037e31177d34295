# The outside check of departures

A model that wrote none of [departures](departures.md) tested them on real processes, through the command line and the API. It read the code to choose its aims.
It found three bugs: [3280](bugs/3280-upgrade-forgets-a-first-move.md), [3281](bugs/3281-emptied-crew-departs-without-a-radio.md) and [3282](bugs/3282-evacuations-grow-with-every-move.md). Their files say whether they are still open.

## The promises

| the docs promise | how it was judged | result |
| --- | --- | --- |
| No roll call or receipt is whole while it omits a radio that is bound and lacks it | every reply of the posts, the divisions, the issuer and the target | broken by 3280 and 3281 |
| Every bound radio has it within 60 s of a path | inboxes and messages, once all was healed | broken by those two. Otherwise the slowest history settled in 28 s |
| A crew that had left, as the issuer knew, does not get it | inboxes, against the issuer's tree at the time | held |
| A cancellation follows its order | inboxes | held |
| A radio that counts as having applied an order has it | inboxes, against `ic`'s roll call | held |
| Roll calls end whole, with no one pending | the posts and the issuer | held, unless the issuer was dead |

## The method

Each history ran 24 nodes (`2x2x2x1` and a deputy) on emulated radios of 20 kbps that lost 30%. Every device reported every 1.5 s.
Readers asked for each roll call about six times a second. After the first batch they asked as fast as they could for 8 s after a heal or a start.
A radio counted as bound if its crew's own `status` put it in the target just before and just after the order. At the end, so did all who were then in the target.

| build | aimed histories | random ones | evacuations and messages | replies judged | those that were whole |
| --- | ---: | ---: | ---: | ---: | ---: |
| `6f9b9c0c`, where only evacuations followed departures | 75 | 117 | 260 | 923,470 | 400,748 |
| `fca26f0b`, where messages did too | 58 | 100 | 222 | 895,860 | 435,928 |

The counts include repeats of a find. 57 histories began on `431e3c65`, and upgraded every node part of the way through. 24 more ran on `431e3c65` alone, for comparison.
The judge caught that release's known false all-clear for a list and a newcomer.

The histories mixed these:

- cut-off posts, divisions, teams and senders, and an issuer that was lost
- orders to units, lists, names and areas, with expiries and cancellations, and messages to a team
- crews and teams that were moved once, twice and back, by both posts at once, and directly under a higher unit
- newcomers, added crews, single resources, radios that moved themselves, and replaced or revoked radios
- retirements, new and stolen relays, and kept, old, empty and full disks
- a revoked deputy, whose moves and retirements became void

## What it showed

**No random history found a bug.** All three came from asking what a departure can't know or can't hold. Two rest on one mistake: a record that is silent about a radio or a unit is taken as proof.
The random histories seldom moved a radio, and never did so behind a cut.

On `6f9b9c0c`, two histories also dropped a newcomer whose crew was added to a cut-off team in mid-move. `fca26f0b` had mended that, and both pass on it.

Eight alarms were the judge's own mistakes. Five expected a relay's message to reach radios. The others were a dead issuer's `partial`, a retired radio that the script had left off, and a followed radio that had changed crews.
Three more histories stopped early, as they gave a replaced node its predecessor's disk and it did not start.

## Not tried

Nets, an upgrade of only some nodes, a lost or stolen `ic`, the sweep after an hour, and any build after `fca26f0b`.
