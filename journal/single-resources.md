# Single resources

## The problem
A dozer that works for a division has no crew or strike team, and a fire of three engines has no divisions. A roster with `-` for a unit was refused. To invent the units meant two more relays to carry for one dozer,
and two more that could die. The node names the middle tiers on 47 lines of 30 files, and a device's id gives its home crew.

## Options
Only the last of each table was built.

| how to skip a tier | verdict |
| --- | --- |
| a tree of any depth | rosters go by division, maydays by team, and roll calls by crew. Every rule of freshness would need a new proof |
| one node that answers under several ids | all of a node's state is for one id, so this is the next option with the walls taken out |
| **keep five tiers, and run the missing units as whole nodes in the process above** | replication does not change at all. It costs a thread and a store for each |

| a hosted unit's key | verdict |
| --- | --- |
| its own, in the host's folder | an enrolment would have to edit a running relay's folder |
| its own, sealed to the host in its addition | each new relay needs each sealed again, and a post that has not heard of one leaves it with the thief |
| **the host's key for links, and none that signs** | a move, a new address and a new relay need no further record, so two posts can't disagree about them |

| its address | verdict |
| --- | --- |
| a port of its own | someone must open it on a gateway, and tell everyone |
| try each node's keys on each packet | they share a key, so a hello would not say whom it is for |
| **the host's, with the unit's id before each packet to it** | 5 B on the way up, and nothing on the way down |

The mark is an empty name, which no release has let anyone give. So no record has a new field, and an incident without such units sends what it did. `Topology::listing` gives the host's name for it,
which made nearly every reply right with no change. The rest were lists of units, which skip it, and three reads that default to the node's own crew or team. Those would have called a part of a division by the whole one's name.

## Wrong guesses
- The first plan gave a hosted team its place in the ring. Its neighbour's standby would then be on the very box whose death it is there for. And in an incident without divisions, nothing would have dialled the deputy.
  Now it is in no ring, and its children dial the standby of its host, across tiers.
- Packets from a hosted unit carry no id, so a restarted device's resets go to the host. A hosted crew therefore summons a silent member from its saved address, as in [1003](bugs/1003-lost-disk-beside-an-added-crew.md).

## Slips that the new spellings allow
A missing column could be a mistitled one, so an unknown column that groups the rows, before the crew's, is still refused. A `-` could be a ditto, so a row is doubted if it repeats the unit above under no parent.
An empty cell is still refused, and an empty unit needs `-` for its device, so that a misspelt relay row makes no unit. A move to the wrong tier is still refused unless it says `direct`.

## A hosted unit is not a machine
"Replication does not change at all" was the gain of this design, and also its flaw. Wherever the protocol said *another unit* and meant *another disk*, a hosted unit passed for one
([2050](bugs/2050-one-disk-holds-a-dozers-mayday.md), [2051](bugs/2051-host-takes-its-own-disks-word.md)). And a unit that no person has asked for was still treated as someone's deed
([2023](bugs/2023-cut-off-host-ignores-its-dozer.md), [2030](bugs/2030-two-posts-add-two-hosted-teams.md), [2054](bugs/2054-revocation-takes-an-honest-dozers-place.md)).

None of these could show in virtual time, as only the daemon ran hosted units. The simulator now runs the added ones too, and each bug then took a test of about ten lines.
