# Enrolment and revocation

The tree was fixed at `init`, and every check of a received record asks it whether an id is a device, and whose. The options
below were weighed on paper, and only the chosen ones were built.

## Ids

Appending ids makes the tree a replicated thing. A receipt or a mayday that overtook its enrolment would be malformed, and
be dropped after the link had acknowledged it. So each crew has 256 spare ids from the start, and an id alone says that it
is a device and where its home is. The tree never changes, records may come in any order, and an enrolment supplies only a
name and a place in the counts. The price is one more run in a set of ids for each crew that has newcomers.

## A replacement is a new id

The first design kept the id and gave keys generations. It failed three ways:

- The old radio's receipts would stand, so the roll call would say that a person has an evacuation which is only on the
  radio that they lost.
- A thief can push the card's version and the ladder of answers to their ends, and the new radio would inherit that.
- An `ic` that has lost its disk can use a generation twice, and the tie could go to the stolen key.

With one key for each id, changes are a set that only grows, and a revocation needs no version. The cost is that orders to
the old id must bind its heir. That brought one trap: a standing reassignment that the old radio had obeyed, and since
walked away from, would move the new one back. The enrolment therefore says how often its predecessors had moved.

Each replacement lists all earlier radios of the name. The new radio holds its record in its key file, so by itself it
tells a cut-off crew who it is and whom to shut out.

Retired radios stay in the comparisons of history, or a mayday that was behind a ridge when its radio was replaced could be
lost. They also stay in the list of open maydays.

## Who signs

| signer | for | against |
| --- | --- | --- |
| the authority's key, on a laptop | works at any node | the root secret goes to the fire line, and the API can't do it |
| `ic` or a division | a cut-off division can revoke | a captured division could take its devices out of every roll call for good; two signers can give out one name |
| `ic` (chosen) | one writer, so enrolments at the same moment are simply put in order | nothing changes while `ic` is out of reach |

What remains is an `ic` that loses its disk while an enrolment is known only behind a ridge. It must have caught up before
it signs, and each start takes spare ids from a random place, so the same id comes up about once in 256 such cases.

## Who is told

A revocation is about 70 B and an enrolment about 90. Sending all to everyone would, after 2,000 swaps in a season, hold up
a fresh device for 100 s. Enrolments go where cards go. Records that kill a key also go to every unit, but those of other
divisions are compared with the history, so that no one waits for them to be ready. Units keep them for the whole incident.

`CHURN_SEEDS=150 cargo test -p echelon-sim --test cluster revoke::` mixes 40 enrolments, revocations, moves, cuts and restarts on old
and empty disks for each seed, then compares every node's roster with the truth, before and after `ic` loses its disk. All 150
passed. Its enrolled radios are never switched on; the other tests do that.

A later change made links repeat a handshake's answer unasked, and those repeats went round the refusal. The revoked radio got
no session, but showed its link as up. Forgetting a peer now ends its repeats.

## Should moves be signed?

A captured relay can forge any device's card. Devices' keys are not in the directory, where they would add 1.3 MB to each
folder. Without them a signed card needs the signature, the key and its certificate: 160 B, where a card is about 10.

At 0.2 moves an hour for each device, a division of 2,000 has one every 9 s, and each goes to every node in it. That is 18 B/s
more on each link, or 4.5% of a device's 400. It is worse after a lost disk: once most devices have moved, a division's cards
are 340 kB in place of 20, which is over three minutes of a link in place of 11 s. And the relay could still confirm an
order in that device's name, as signing receipts would take 128 kB for each order on a division's uplink.

So cards stay unsigned. The part that mattered was that the victim *believed* a lie that it could not outbid, left its crew,
and missed that crew's evacuations; a test showed it. It now ignores a card of its own at the highest version, which costs no
air time, and a replacement mends the rosters.
