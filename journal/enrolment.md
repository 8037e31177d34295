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

## Enrolling past an unheard team

An `ic` may lose its disk while an enrolment is known only behind a ridge. So at first it signed nothing after a start until it had heard every unit. Some team is always behind a ridge or has gone home,
and after one restart no lost radio could ever be replaced (bug 111). Now it waits only until it is ready, and an id or a name can be given out twice. A second command post would have the same problem, so the
answer had to need no talk between signers. These were weighed on paper:

| option | why not |
| --- | --- |
| one fixed rule picks a winner | the loser is a firefighter whose radio falls silent, perhaps in the midst of a mayday |
| many more spare ids, drawn at random | released ids fix 256 for each crew, so it needs a second range, and ports, tables and sets all follow ids. A clash would be rarer, and still need handling |
| the id follows from the idempotency key, so that a retry signs the same record | each newcomer would be a run of its own in every set. With 10 enrolments in a crew on each side, a clash would have a chance of 32%, not 7% |
| `ic` renumbers one radio over the air | the radio must change its key file and start on an empty disk, unattended |
| a hello names its enrolment, so that one of the two can be revoked alone | receipts, cards and sessions go by id, so the two would still be one to everything else |
| both stand, and the clash is shown (chosen) | |

A clash is a function of the set of amendments, so every node that has both records agrees on it, whoever signed them. Each start takes ids in turn from a random place, so `n` lost and `m` later enrolments in one crew
collide with a chance of (n + m - 1) / 256. A second post could be given the other half of each crew's ids, which would leave only lost disks.

Three traps showed while building it:

- An order to a doubled name reached one radio, and its roll call said "1 of 1". It is now issued once for each, and each roll call counts both.
- A shared id stopped counting as such once it was retired, so a replacement inherited a receipt that the other radio had given.
- A revocation names only an id, so revoking one of the two silently took the other off the roster. Each name is now told of until a later enrolment has taken it over. To revoke such a name, `ic` first passes it to an id
  of its own whose key no one gets. That needed no new kind of record.

An open revocation used to block every enrolment too. It need not, as an enrolment names the revocations that it follows. None of this costs a byte on the air or the disk.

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
