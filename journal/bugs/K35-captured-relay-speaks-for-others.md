Status: partly fixed

# K35: A captured relay can confirm and clear for others

## Found by
It is the journal's own.

## How it showed
A captured crew confirmed an order for a device that was off, and `ic` counted it as applied. Another cleared a mayday of the next crew, and `ic` stopped listing it.
It could do that in the caller's name, or in its own. It could also clear the caller's next mayday before that was raised, and `ic` then never listed it.

## Cause
Receipts are sets of ids, which relays merge and no one signs. A device's own clearing is believed from any unit with no signature. A unit's clearing is signed, but no node can check
that the unit was above the caller, as cards are not signed. A relay's key was in every node's directory for good.

## Fix
Each mayday has a *seal* of 8 B, which no one but its radio can foresee. A clearing names the seal, and holds for no other. A node that lacks the mayday keeps the clearing, and drops it when the mayday
comes with another seal. So nothing that a relay says in advance hides a mayday.

Every clearing of a sealed mayday is signed. A unit signs the id, the seal and its reason. The seal is itself the hash of a secret, so the caller signs by giving that away, in 8 B. A replacement radio does not know the secret,
and sends a whole signature with its key and certificate. A mayday of an earlier release has no seal, and is cleared as before.

## What is left
Once a relay is [replaced as stolen](../new-relays.md), its links are refused, and whatever it signed unknown to the post is undone or is an alarm. The post can't tell when the theft was. So its reply has the doubt `maybe_stolen`,
which names the relay's orders, cancellations and clearings that stand, and says to issue again whatever was confirmed through it. Before that news, four things can't be known.

**Its own orders.** Take two histories. In one the unit's leader gives an order, and in the other a thief gives it on the same relay. Every packet is the same, so every node does the same. The first must be obeyed within 60 s, even behind a ridge
where no one else can be asked. So the second is too.

**Its clearings.** The same holds for a mayday of its own unit. For a caller of the next crew, take the history in which that caller has just moved in, and is out of everyone else's reach. The thief can send the same card, as cards are not signed, and
[signing them](#what-failed) misses the deadline of an emptied node. That half is a limit of air time and not of knowledge. The caller's page names who cleared, and can call again. For the same reason a relay can invent events in a device's name, up to its [limits](../../docs/api.md#limits).

**Ages and order.** Take a device whose only path is the relay. In one history an order is issued now. In the other it was issued an hour ago, and the relay has held it and says that it is new. The signed bytes are the same, as no shared clock dates them.
Only a round trip to the issuer could tell, and an order must be delivered though its issuer has died. Likewise the relay can withhold order 1, and say that it was for others. To refute that, a device needs the signed header of every order that is for others.
That is about 80 B each, where a gap is a few bytes for any number. A backlog of 1,400 would then fill a link's minute, and the promise is that others' orders delay no one whose links they need not cross. A relay can always withhold an order, and it can't forge or alter one.

**Receipts.** Take two histories of one order to 2,000 devices behind a relay. In one they all confirm. In the other some are off, and the relay says that they confirmed. The issuer can tell these apart only by
something from each device that the relay can't make. If that has b bits, a guess passes once in 2^b, so it takes 4 B to be of use. Sets of receipts come by two ways and overlap, and a sum of tags can't be joined with another, so each
tag must cross by itself: 8 kB for each order on a link that carries 1,750 B/s. That is 4.6 s, against a target of 1 s, and 13 orders in a minute would fill the link. The relay could still drop the order and the receipt, which shows as
`pending`. So the roll call is as true as the relays on its way.

## What failed
All of these were first judged on paper. The next section measures two. A link carries 105 kB in a minute, and a deadline grows only for what the promises count.

| proof | on a division's uplink | verdict |
| --- | --- | --- |
| a signature on each receipt | 2,000 × 64 B = 128 kB for each order, or 73 s. The keys and certificates are 192 kB more, once | one order misses the deadline |
| a tag of 4 B that only the issuer can check | 8 kB for each order, or 4.6 s, after the same 192 kB | 13 orders in a minute fill the link, and no other unit's roll call is protected |
| one tag for a whole set, by adding up the devices' | 8 B | receipts come by two ways and overlap, and two such sums can't be joined |
| a signature on each card that has moved | 160 B with its key and certificate, where a row is 10 B | 660 movers fill the minute of an emptied node |
| a signature on a device's own clearing | 160 B | it fits, for up to about 600 clearings that a node must fetch again |

We took a device's signature to cost 160 B, and so to be too dear for a season's clearings. But a radio signs only one thing about each mayday, and a hash is enough for that.

| against a clearing made in advance | why not |
| --- | --- |
| refuse a clearing of a mayday that this node lacks | a cleared mayday leaves only its clearing, which an emptied node must take |
| the device skips a number that is cleared already | the relay can send the clearing up and keep it from the device |
| the device signs each mayday, and a clearing quotes that | 160 B on the mayday's own way |
| check that the clearer is above the caller by the roster | the relay first sends a card that puts the caller in its crew |

At first a unit signed the seal and not the id, so that its clearing held for every try of a call, and a caller's proof needed no crew's word. Reading that again showed that any captured radio could then fill
every disk, with one true clearing under endless ids or with made-up proofs. A copy for another try now says which id was signed, and counts against the caller's limit. From another radio it is taken only for an open mayday.

## What proved receipts would cost
We built only the part that takes air. In a trial build, each node sent so many bytes up for each new receipt, once, in messages that were repeated until acknowledged. No keys were sent and nothing was checked, so a whole fix would cost more.
This is one run each of `scenarios/division.toml`, in which `ic` orders 2,000 devices out every 5 s.

| bytes for each receipt | confirmed, p50 | p99 | age of positions, p99 | promises |
| --- | ---: | ---: | ---: | --- |
| none | 0.8 s | 1.2 s | 15 s | all held |
| 1, in the receipts' class | 1.9 s | 10.4 s | 28 s | all held |
| 4, in the receipts' class | 45 s | 103 s | 208 s | 352 of 476 critical events had not come by the check |
| 4, behind the roster, with receipts counted before their tags | 0.8 s | 1.3 s | 73 s | 114 violations of `critical` |

So a tag for each device breaks the promise on critical events, even if it is sent later, and a receipt that is counted before its tag can still be false.

One byte is about what one summed tag for each crew would take, and that fits. The objection to sums above does not hold if relays keep each crew's sum apart. So that design is left to try, and false receipts are no proved limit.
It needs a key that each radio shares with each issuer, which the released key files lack. It would make the confirmation of an evacuation about eight times slower at p99.

## Cost
By count, a mayday is 8 B longer on the air and 12 B on disk, and a clearing, with its notice or its event, 8 or 9 B each.
A replacement's is about 170 B. A node reads the clearing from its disk when a cleared mayday comes again.

## Test
`clearings::forged`. Two of its tests were expected failures. A third requires what is left, in place of one that wanted it impossible. `open_bounds::open_a_captured_relay_cannot_confirm_for_a_device_that_is_off` shows the limit.
`new_relays::a_post_names_what_a_stolen_relay_signed_before_anyone_knew` has the doubt. Lies about ages and order have no such test.

## A second reading
A second reader, a model, accepted the proofs for a relay's own orders, its own unit's clearings, and ages. Clearings for the next crew, and the order of what it passes on, are trade-offs against air time, and are not proved.

## A further attempt
This was on paper, and found no proof for what is left, so the bug stays open.

**Clearings for the next crew** could be refused for less than we had counted. The cost of 160 B was for every card that has moved, but only a caller's card need be signed, and only if it has left its home crew. A clearing would then carry that card, and hold only from a unit that has been above the crew in it.
Two things stopped us. Disks hold clearings with no card, which must stay valid, so a mayday must say under its seal that it needs one. And a post or a team must still be able to clear the mayday of a silent caller whose signed card never came. To refuse that clearing would keep a false alarm open.

**Receipts** need something from each device that its relay can't make. We found no way to get that without the shared keys and the air that are counted above. To check a few devices of each order would be cheap, but it catches a relay only by chance, and a roll call must name everyone.
