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

## Several addresses
A unit has up to four, and each gets a copy of what is dialled. To take one by chance, as for a name, would lose most of a spare link's rare probes.
A second test on real processes gives a division two addresses, and takes them away in turn, three times. Its team and a dozer behind NAT must confirm an evacuation each time.

## Rates
A founder's rate is in `settings.toml`, from the roster's `kbps`. A post changes it with a new signed register, as the bytes of an addition can never change. Open sessions take it at once.

| question | chosen | not chosen |
| --- | --- | --- |
| what an upper end with no rate means | it limits nothing | a radio's rate. `ic` has no uplink, so a division's rate alone would then do nothing |
| whether a crew's rate covers its devices | no, as they reach it by radio | yes, which would slow them behind a thin satellite link |
| whether a unit's links share its rate | each has all of it, as with the radios. One that is really slower is found out from its queue | one scheduler for a terminal. No node knows which of its links cross that |
| a rate for an uplink that is a net | it is refused | to ignore it, as the first draft did while it said that the rate held |

That draft (`53257ce1`) had other gaps. Two posts' rival rates raised no doubt, the record lacked the change, and `up` did not emulate it. The link between the posts ignored a post's own rate.
A handshake that was half done when the news came kept the old rate for its whole session. That one was found by reading, and has no test.
Worst, [an order's copies filled a link of any rate](bugs/1810-copies-fill-a-fast-link.md).

With no rate set, the `traces` example prints the same hashes with these changes as without. Swarm seeds 1810001 to 1810118 were each given one of five sets of rates, from 64 kbps to 100 Mbps, and every promise held.
So it did in two drills of `scenarios/faults.toml` on 79 real processes, with 1 Mbps from the teams up. No swarm has had uplinks that are slower than its radios.

The first test of a fast uplink saw only 16 kbps. Its backlog was of blank text, which compressed to 6 kB and crossed in half a second.

## What 1 Mbps gains
Each column is one simulated run of `scenarios/division.toml` on seed 1, with 2,000 devices and 479,654 events. The full 40,000 were not run, but a division's uplink is as full here as there.
The faster ones set `uplink_kbps.division = 1000`, and then `uplink_kbps.strike` too. Their links keep the radios' 30% loss and delay, so they have none of a satellite's long round trip.

| p50 / p99, ms | all at 20 kbps | 1 Mbps from the division up | 1 Mbps from the teams up |
| --- | ---: | ---: | ---: |
| an evacuation is applied | 335 / 491 | 259 / 417 | 202 / 317 |
| `ic` has a device's receipt | 807 / 1,377 | 631 / 727 | 515 / 580 |
| `ic` has the last receipt | 988 / 1,743 | 826 / 1,193 | 651 / 1,242 |
| `ic` has a critical event | 451 / 1,165 | 265 / 484 | 210 / 413 |
| a position's age | 6,853 / 15,633 | 2,391 / 8,442 | 2,157 / 8,150 |
| the picture, after a team returns | 5,514 / 7,196 | 2,028 / 4,665 | 618 / 2,205 |
| events that reach `ic` whole (a count) | 14,720 | 479,651 | 479,654 |
| the division's uplink, B/s up / down | 2,447 / 482 | 21,411 / 3,360 | 20,914 / 3,259 |
| every promise held | yes | yes | yes |

The division's uplink alone gives most of the gain: it nearly halves the p99 of a receipt, and `ic` gets all the telemetry in place of 3%. At that pace a division uses about 2 GB of its data plan a day.
