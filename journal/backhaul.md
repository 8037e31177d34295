# Links behind NAT, and uplinks with their own rates

## The problem
Only the lower end of a link dialled. So a strike team on a cellular link could reach its division, but a crew elsewhere could not reach that team. The upper end's `status` did not list a child that it had never heard.
Replies already left from the address that was dialled, and a session already followed its peer's packets to a new address.

## Who opens a link
Only the last option was built.

| option | verdict |
| --- | --- |
| either end sends the hello | two handshakes can cross, and tickets, dismissals and new relays' proofs all assume that the lower end dials |
| the node asks silent children to dial it, and each answers with one hello | every simulated outage gains packets, which redraws about 250 pinned scenarios. Requests for keys, and a quiet spare link's probes, would still go to the address that fails |
| the division relays for two teams | that is the path which they already have |
| **the daemon knocks, and the caller dials every place where the unit may be** | the protocol is as it was, and all that is dialled gains the new way, hosted units' packets too |

Those places are the listed address, the sources of recent knocks, and where the unit was last heard. The last is there because a spare link is quiet for 25 s, and after 5 s of silence its frames are dialled.
Equal addresses get one copy, so only the knocks cost air where there is no NAT: 188 B every 5 s on a link that is down, or 1.5% of 20 kbps.

A signature on a knock was weighed. A recorded one could still be sent from elsewhere, so it would buy little. A knock therefore takes no address away, and earns at most three times its size.
A flood from 32 addresses can push the true knock out. That is a stated limit. So is the cost of keeping knocks out of the node: the simulator has none.

`crates/cli/tests/backhaul.rs` runs eight real processes, with two routers that masquerade with random ports. A crew's link can be opened only by its team. An evacuation must be confirmed by every device
at the start, after a NAT's address changes, after two public addresses and their names change, and after each end of that link is killed. Names come from a hosts file, not a name server, and the devices send no load.
With the knocks switched off, the test fails at its first wait.

## A draft that was withdrawn
Commit `53257ce1` has rates for uplinks and several addresses for a unit. It was not tested in time for the release, and `e3beed90` reverts it.

- A unit has up to four addresses, and each gets a copy of what is dialled. To take one by chance, as for a name, would lose most of a spare link's rare probes.
- A founder's rate is in `settings.toml`, from the roster's `kbps`. A post changes it with a new signed register, as the bytes of an addition can never change. Open sessions take it at once.
- A link has its slower end's rate. An upper end with no rate limits nothing, and a device's link is no part of its crew's uplink.

Its form of the NAT test passes, with a dead first address and an added team that has a rate and no address. That test first failed by its own fault, as it asked the wrong node for `units`.
Its unit tests were compiled and never run. It has no docs, `up` does not emulate its rates, and two posts' rival rates raise no doubt.

## What 1 Mbps gains
These are of the withdrawn draft, and the release can't repeat them. Each column is one simulated run of `scenarios/division.toml` on seed 1, with 2,000 devices and about 480,000 events.
The faster ones set `uplink_kbps.TIER = 1000`. Their links keep the radios' 30% loss and delay, so they have none of a satellite's long round trip.

| p50 / p99, ms | all at 20 kbps | 1 Mbps from the division up | 1 Mbps from the teams up |
| --- | ---: | ---: | ---: |
| an evacuation is applied | 335 / 491 | 256 / 386 | 199 / 315 |
| `ic` has a device's receipt | 807 / 1,377 | 629 / 718 | 513 / 582 |
| `ic` has the last receipt | 988 / 1,743 | 811 / 1,206 | 657 / 1,141 |
| `ic` has a critical event | 451 / 1,165 | 267 / 574 | 203 / 416 |
| a position's age | 6,853 / 15,633 | 2,402 / 8,417 | 2,151 / 8,168 |
| events that reach `ic` whole (a count) | 14,720 | 479,644 | 479,654 |
| every promise held | yes | yes | yes |
