# The speed of an order

## The problem

At `baseline` an order's p99 was 637 ms in the simulator and 812 on real processes, against a goal of 650. In `division.toml`
each order crosses one link to the division, so the p99 is set by the unluckiest of 45 first hops: four or five tries, and then
three usual hops. Every try costs one frame's air time. Relays already forwarded before their fsync and repeated back to
back, so the only lever left was the size of the frame, 172 B.

## Smaller orders

| step | bytes on the air | cost |
| --- | ---: | --- |
| baseline | 172 | |
| an 8-byte tag (AES-CCM under Noise's keys) | 164 | forging a frame takes 2^63 packets, not 2^127 |
| half the signature sent ahead | 125 | a second flood after each evacuation, 60 B/s a device at one order in 5 s |
| text predicted from a page of radio traffic | 103 | about 150 us to pack or unpack; the last result is kept |

**The prelude,** which [was taken out again](bugs/K38-resumed-memory-repeats-nonces.md). An Ed25519 signature is a nonce's public point and a response. The point doesn't depend on the message, so the
issuer can publish it early. What a device checks is an ordinary signature, so disks and older commands are untouched. It is
purely a dictionary of one link: a sender shortens an order only if that peer has acknowledged the same prelude.

The risk is a nonce used twice, which gives away the key. It lives only in memory, signing consumes it, and one is open at a
time, since many open nonces allow forgeries. Only resuming a memory snapshot twice could repeat it.

Renewing it costs every device under the issuer some air. So an order that leaves out more than half of the unit, and more
than 250 devices, goes without. The limit of 250 was added when the peer benchmark, an order to one device of eight, showed
what a small incident lost: 0.82 s against 0.71.

BLS signatures are 48 B, but take milliseconds to check. A short Schnorr signature is also 48 B, but is not Ed25519. A one-time
token is 16 B, but proves nothing of the text. None was built.

**Text.** 40 characters take 19.3 B, their length included, on the load's sentences, and 23.0 B on lines of the GPL. The same
people wrote the load and the primer, so trust the second figure more. Random characters take 7 bits each.

**Pieces.** The model in `bench/floor.py` gives erasure-coded pieces a gain of about 8% on one path and none on two, since each
piece pays 41 B of overhead. We didn't build them.

## Repetition and paths

The commit "Try other ways to send an order, chosen by TRY" has each variant. These are single simulated runs (seed 71) of the
first 50 orders of each `radio-*.toml`: p99 applied and confirmed in ms, and a device's air in B/s.

| variant | independent loss | fades | half duplex |
| --- | --- | --- | --- |
| **eager, two paths, prelude** | **350 / 702, 603** | **1,660 / 5,073, 909** | **433 / 1,500, 615** |
| no prelude | 449 / 791, 543 | 1,688 / 5,068, 847 | 582 / 1,698, 590 |
| sent again only on a timeout | 625 / 1,340, 451 | 1,741 / 5,706, 499 | 775 / 1,792, 452 |
| one path | 516 / 856, 448 | 7,444 / 8,878, 569 | 756 / 1,625, 451 |
| every spare link | 301 / 662, 1,053 | 515 / 5,705, 1,631 | 404 / 1,466, 1,060 |

Repetition is what helps with independent loss, and paths are what help with fades. Every spare link is three times better
under fades, which surprised us. We kept two paths because it nearly doubles the packets of an order, and on real machines an
order's wait is set by the processor's time for those packets. Adding paths only where a link has been seen to fade is the
next thing to try.

## Receipts and maydays

Receipts are runs of ids, widened to all that the sender holds, so a division's report shrinks to 14 B as its roll call fills.
The largest in a traced order was 95 B, where a bitmap is 250 B always. "All but these" is the same runs.

Devices first sent receipts back to back to two crews. Once to the backup crew, and once in each round trip to their own, saved
16% of a device's packets and cost 54 ms of confirmation; we settled on twice in each round trip.

A returning team's receipts for 30 old orders took the division's uplink for 12 s. Receipts of an order over 8 s old now gather
for a second at each strike team and division. That probably has a price: on the peers' chain, the median confirmation after a
cut rose from 0.73 s to 2.04 s over the commits that include this one. It has since [fallen to 0.97 s](peers.md#confirmation-after-a-cut).

On a full uplink a lost mayday waited for its loss to be reported: a p99 of 2,510 ms. It now rides on every frame from the
second after its own, and the p99 is 1,107. Position age was 13.7 s before and 13.6 s after, with shorter text making the room.

## Frame size

120 s of one division, seed 71, p99s:

| bulk frame | applied | confirmed | critical | position age |
| ---: | ---: | ---: | ---: | ---: |
| **256 B** | 416 | 861 | 1,470 | 11,979 |
| 384 B | 378 | 857 | 1,327 | 11,312 |
| 512 B | 409 | 1,012 | 2,913 | 11,666 |

256 and 384 differ by less than seeds do. We kept 256, which is also the smallest MTU allowed, so one size is tested everywhere.

## Movers

A device that joins another strike team just as an order is issued had a p99 of 3.4 s. We guessed at the handshake, and made it
quicker for little gain. A trace showed the order arriving in 0.4 s and then waiting for an earlier notice to the new division,
of which the device held only the header. The device now says where it came from, and the crew sends what that place had no
need of: 0.85 s.

The last confirmation of `reference.toml` still missed on one seed in two, and it is always a mover's. So a scenario moves two
devices to any crew 200 ms before each of 59 orders, and each of the slowest was traced. There were four causes.

| what happened | cure |
| --- | --- |
| another crew of the team answered first, the device turned to it for a moment, and its own crew dropped the queued order | no detour for 2 s after a move |
| the order waited behind an older command that the device had once held as a bystander, until the whole comparison had ended | the new crew's sending it again shows that it stands |
| the order came over a spare link, so the device named it as its last, and was never sent the header before it | it names what it had when it left |
| seven welcomes in a row were lost, with hellos by then a second apart | twelve quick hellos after a move |

The last confirmation, worst of 59, on four new seeds: 4.0, 4.0, 4.3 and 6.5 s before, and 3.0, 2.8, 2.0 and 2.2 s after. Those that
were traced since are lost handshakes, and earlier commands that the new place needs first.

## A backlog's floor

Thirty waiting orders reach the slowest 1% of a returning team in 4.5 to 5.0 s, against a goal of about 4.4. They are 15 frames, which
take a link 2.0 s on average and about 2.7 s at its p99. The return takes 0.4 s to notice, the strict start costs 0.3 s, and two more
hops each add the wait for a last lost frame. A trace showed nothing else. Only a second path would change it.
