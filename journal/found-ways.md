# Found ways

## The problem

A strike team behind a ridge waited for its own links, even with an aircraft overhead that heard its relay. Units dialled only their parent, the standby and the ring.
A lost radio already searched, but only for crews, and any other unit refused its session.

## Finding a way

| option | |
| --- | --- |
| repeaters announce themselves | costs air while all is well, and there is no broadcast on private links |
| everyone keeps a spare link to each repeater | 4,800 sessions on an aircraft's radio, each probed every 25 s |
| the side that has a post calls to whoever is missing | every unit of a division knows who that is, so 240 would call for one |
| **whoever has no post hails, as a lost radio does** | built. It is the same packet, and the same rule for who answers |

Every unit of a part with no post hails, as any of them may be the one in range. Only the root does so fast. A hail and one of its two invitations cross 64% of the time at 30% loss,
so 99% takes four or five rounds. For 20 s in a division of 240 relays that is 54 a second. At a lost radio's 30 for its own division, one search in ten would miss. Both figures are arithmetic.

Measured in `no_one_hails_while_all_is_well…`, with headers, while a team is cut off:

| B/s to units that are no neighbours | team's relay | a crew | a radio |
| --- | ---: | ---: | ---: |
| first form | 2,345 | 907 | 752 |
| with enquiries slowed to one a second, as on a radio that searches | 1,941 | 485 | 752 |

I had forgotten the enquiries. A unit that answers a hail gives the same news in its session.

## Taking and leaving it

A detour waits 4 s, as paths through a dead parent linger. That is the whole target for a pass. A root that has had no way for seconds takes a found one at once. Those under it still wait, so
when an aircraft hears a whole team, the team's relay goes first and its crews stay where they are.

A detour is kept against a shorter one, so a team would have stayed on an aircraft after its standby came back. Ways along the tree's links now rank higher. To rank only the *link* would make two
neighbours that had each found a way turn to each other at once, and then back. So the whole path is ranked. That was reasoned, not seen.

## A radio as the guest of any unit

A single resource asks a higher unit for a [berth](single-resources.md), which is a change to the tree, and stays for good. That is too much for a radio that an aircraft hears for a minute. Little in a
host depends on being a crew, so the refusal was deleted. Such a host signs no mayday as its witness, which matters only to a radio that carries one between two parts of its team. Berths stay for single resources.

## Evacuations first

Receipts, answers and maydays were already in [custody](custody.md), which goes to each new upstream. Orders had only the comparison, on each hop in turn. Now a unit that sees a side grow queues the evacuations that
the side did not need before, with their issuers' earlier commands and gaps. It leaves out those that any newcomer has confirmed, so a bridge that comes and goes repeats little.

A repeater could instead hold every standing evacuation all the time. That saves one hop, and costs its link every order of the incident. Not built.

## A repeater that no one behind the ridge has heard of

An aircraft is often added after the cut, and a team can't hail an id, a key and an address that it lacks. So a post tells a repeater all that it reaches, and the repeater sends its own addition to two
of the missing units a second. One that the incident began with sends nothing.

## What was measured

Simulated, in a division of 2,000 under the usual load, on one seed each. These are p99s in ms over the 50 who were cut off. What the early evacuations gain by themselves was not measured.

| scenario | applied | confirmed | a new order, applied | confirmed |
| --- | ---: | ---: | ---: | ---: |
| `reach-repeater.toml` | 1,537 | 2,106 | 543 | 818 |
| `reach-any-relay.toml` | 4,920 | 6,296 | 831 | 1,257 |

A routine command that had waited too took 11.8 s to be confirmed through the repeater, as it is left to the comparison.

## What the swarm found

In a quarter of the first 124 seeds with `--reach`, a list of maydays was `partial` for a repeater. Old maydays were indeed still crossing it, so the mark was right and the name was wrong. It now names the unit that they come from.
