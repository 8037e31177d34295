Status: fixed

# 1003: A radio with an empty disk can't find an added crew

## Found by
The swarm with a deputy, additions, moves and retirements, at seed 198.

## How it showed
A radio moved to a crew that had been added after its folder was made, and lost its disk. It was never heard again. It showed as absent, and stayed `pending`.

## Cause
The radio has neither that crew's key nor its address, and devices are never dialled. Only a crew that had had a session with it since the crew's own start summoned it. There were three other cases.

| case | who knows where the other is | now |
| --- | --- | --- |
| on a net, or the crew has an address that the folder lists for another | the radio, which lacks only the key | it asks for the key, and the crew answers with its signed addition |
| on links, and the crew heard it before a restart | the crew did, and forgot | the crew saves each radio's address, and sends its addition there |
| on links, and another crew served it since its move | that crew | it sends the address through the tree to the radio's own crew, which saves it |
| on links, and no disk that is left has the other's present address | no one | a limit |

## The proof of the limit
A datagram needs an address. The radio's whole state is its folder, which was written before anyone chose the crew's address, so it is the same whichever address that is. The crew's state is likewise the same wherever
the radio listens, as it has no packet from there. No third node is in the radio's range. So each sends the same packets whatever the other's address, and only a scan of all addresses and ports would be sure to hit it.
No answer is wrong meanwhile: the radio is absent and `pending`, and its own `status` shows no link. It recovers once it hears any crew that its folder knows, or with the key that `enrol --replace` gives.

## What failed
These were weighed, and not built. A second copy of the tree outside `data/` is lost with the same card. An IP broadcast needs the crew's port, and does not cross a router or a point-to-point link.
A head that announces its key unasked would spend a shared channel's air for good, on behalf of a rare radio.

## Cost
A request for a key is padded to 208 B, so that on IP the answer is no longer than it. After a start, an added or re-addressed crew sends its changes every 5 s to each member that it once heard and has yet to hear again.

## Test
The four of `units::lost_radios`. The first three failed before their fixes, and the last pins the limit.

## A second reading
A second reader, a model, accepted the proof only for a radio whose address no node knows. A crew that serves it after its move does, and now passes that on: at once, and every two minutes while it hears the radio. The outside case `rests/emptied_radio_loses_added_crew` showed the gap.
In the pinned test the radio walks off and tells no one, so no node knows which crew would need its address.
It also found the bench too lenient. A holder whose radio refuses an added crew for 30 s walks to a founding one, even if the added crew had heard that radio. So the swarm would miss a relapse of the case that is fixed. The directed tests would not.

## When every crew that knew the address has burnt
Seed 91002762 needs no lost disk. All of a team's crews die, and `ic` adds a new one. The radios are in its range, but reach no one who could tell them of it, and only the dead crews had their addresses.
The proof above held there only because we let the addresses die with those crews. `a_crew_that_is_added_after_all_the_others_have_burnt_gets_the_addresses_from_its_team` shows it.

Each crew now leaves its radios' addresses with the nearest unit above it on another machine. That unit saves them, and passes them to an added or re-addressed crew of the team, which summons the radios.
That costs about 20 B for each radio in each session. It drew every loss afresh, which showed [2347](2347-lossy-link-stays-at-its-slowest-pace.md) and [2531](2531-answer-about-mates-is-repeated.md).
