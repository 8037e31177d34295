Status: fixed

# 3011: After `post revoke`, a radio dials the thief's address for good

## Found by
A model testing from outside, on real processes.

## How it showed
A stolen `ic` gave a crew a new relay at another address, and its radio linked to that. The thief went off, and the post was revoked. In four runs of seven, the radio had no evacuation 90 s later, and its mayday reached no one.
A child also stayed with a thief's relay that was left running, unless the whole revocation had reached that relay before it was shut out.

## Cause
A radio with no link is sent only the shortest part of a revocation, which rules on no signature ([2821](2821-team-never-returns-to-its-true-relay.md)). It then tried every key that its crew had had, but only at the thief's address.

With `--after none`, the part that rules on everything is just as short, and their hashes decide which is sent. That is why half of the runs passed, as did our first test.

## Fix
While a unit's address awaits its ruling, every address that it has had is dialled: the file's, its first, and each that a post has given (`to_dial` in `daemon/src/folder/addresses.rs`). That goes by the change of address, so it also covers a thief who moves an address and replaces no relay.

A working session drew no hello at all. So once its relay has awaited a ruling for 15 s, the child dials the unit's *other* keys (`doubt_unruled_relays`). The session stays until one answers, and if that relay brings no ruling either, the child swaps again.

The outside case was then right in ten runs of ten, within 10 s of the revocation.

## What failed
To send the whole revocation outside a session was weighed. It can be many packets long, and no answer may be longer than its question.
To dial every key beside a working session was weighed too. The thief would win about half of those races.

## Cost
A silent unit's datagrams go to each such address until the ruling has come.

## Test
`season::new_addresses::a_radio_leaves_the_address_that_a_stolen_post_gave_its_crew`, on real processes. Its revocation keeps one deed, so that the radio is always sent the part that rules on nothing.
`a_radio_leaves_a_thiefs_relay_that_goes_on_answering_it` has the thief running. Each failed without its fix.
