Status: fixed

# T4: A restored folder lets a revoked handset in again

## Found by
A model testing from outside, as a lead from reading the code.

## How it showed
A certificate was revoked, the gateway's folder was put back from a backup, and the handset connected.

## Cause
A revocation was the removal of a file in that folder, and nothing else knew of it.

## Fix
A revocation is also a *ban* at the node, which `tak-cert` or else the gateway saves (`POST /v1/bans`). It is an amendment that changes no roster, so it has the amendments' item, row, comparison and fence, and no protocol of its own.
The node signs it, and it carries that node's key and certificate, since no directory has a device's key. Every unit keeps every ban, and a device keeps those of its own name. So a restored radio, a replacement in any crew and a unit all get theirs back.

The gateway reads the bans before it listens and then every second, and revokes what they name. It also keeps them in memory, which mends a folder that is restored under it.

Until its node has answered and has heard a unit, a gateway that has just started can't know whether its folder is an old one. It then serves every listed handset, and raises their emergencies marked `(certificate not checked)`.
Cancels and answers wait, and are dropped if the certificate proves revoked. Positions are refused in chat.

That unit may have lost the ban too. So while the node has unheard units, its list has the doubt `bans_unconfirmed`, emergencies keep their mark, and cancels still wait. Answers and positions are taken, as an outage can last for hours.

## What failed
The first fix saved a revocation as a critical event. A unit saves no events, and a radio gets only its own back, so units and replacements had no record. Those events are still read, and become bans.

Three other ways were ruled out on paper.

- A notice would carry the record, but it would go to every device's inbox, and end with its sweep.
- Keying the record by the gateway's authority needs no signature of the node. But any relay could then write any number of records, so none could be bounded. Signed by its node, a captured key costs each unit 256 records at most.
- Waiting until the node is not stale is the strictest check. But a division that restarts while it is cut off stays stale for the whole outage, and would get no position or answer from any handset. We first took one unit's word as enough for everything. A second reader, a model, did not accept that.

## What is left
A ban that never left the node is lost with its disk, like any other write. One that survives only behind a ridge in another division looks like no ban at all: every unit that the node could ask has the same records in both histories.
A handset that is not yet checked is sent the orders and maydays, since an honest one must have them. While the doubt lasts, a revoked one can also answer and give positions.

## Cost
A ban is about 185 B, counted, once on each link between units and once to its device. A gateway with TLS makes four local reads a second. After a start with no unit in reach, its handsets' positions are not saved until one is heard.

## Test
`crates/sim/tests/cluster/bans.rs` covers the record. The gateway's tests are in `interop/test_tak_revocations.py`. That of a unit fails on `ab17874`. Those of a replacement and of a handset that is not yet checked replace the two open tests that showed the bug.
The last also found that an answer which waited behind another handset's was never told that it waited. It now is.
`a_unit_that_has_lost_the_ban_too_does_not_end_the_doubt` and `test_while_units_are_unheard_a_handset_answers_but_clears_nothing` cover the second doubt.
