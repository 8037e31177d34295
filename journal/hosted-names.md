# Replies that name a hosted unit

## The problem
A device that works directly for a division is in a hosted crew, which goes by the division's name. So a reply about that crew reads as one about the division. Each reply had been mended by itself (2031, 2032), and three more were found:
a supervisor's warning was confirmed for a whole division that mostly lacked it ([3007](bugs/3007-warning-to-a-division-reaches-few.md)), a team's leader was given the division's all-clear ([3008](bugs/3008-all-clear-names-the-wrong-unit.md)),
and a search of everyone was said to be of a few ([3023](bugs/3023-search-of-everyone-is-called-narrow.md)).

## The rule
The node names what a reply covers. If that is only a part of the unit of that name, the reply says so, and one function decides it (`larger_host`). No client works either out.

| reply, on a device that works directly for a unit | before | now |
| --- | --- | --- |
| a message to that division | went to the hosted crew, under the division's name | goes to the division |
| a message to `ic` | the same | goes to all who are in no division, and has `direct_only` if that is not everyone |
| maydays | the CLI took the second unit of the chain for the team | the reply has `unit` |
| commands | always `partial`, so the phone never said "No standing orders" ([3161](bugs/3161-single-resource-never-has-no-orders.md)) | the reply's `unit` is the device, and it is whole |
| the roster, under `ic` | refused, which broke `nearest --to` and "Where my crew is" ([3160](bugs/3160-posts-own-device-has-no-roster.md)) | those in no division, with `whole_on` |
| `nearest` | right, but the CLI took any `partial` for `whole_on` | the CLI reads `whole_on` |
| the summary, positions, roll calls and tallies | right | unchanged |

TAK was read for the same mistake. It names a unit only in a message's receipt and in its help for All Chat Rooms, and both were changed.

## Whom a message to `ic` reaches

| option | against |
| --- | --- |
| every radio of the incident | All Chat Rooms goes to the unit that a device works for, so one driver's chat would sound on 40,000 radios. Some radio is always off, so each message would stay open on every node for a day. By count, one sender's 256 messages are 66 kB, or 38 s, on every link. The sender holds no division's roster, so it could not name who lacks one |
| the posts alone | undoes 2031 for those who work for `ic`, and in an incident with no divisions a lookout could warn no one |
| **all who are in no division, and the receipt says so** | such a device can't warn the divisions itself. A post does that with a notice |

2031 had rejected a message to the hosted team, as in an incident without divisions every word to command would go to every radio. That holds only for those who work directly for `ic`, and there `ic` is their unit.

## How a message says that it is for a division's radios
A crew member's message to the division is only for its node, so the address alone does not tell. We weighed keeping the hosted crew as the address, and widening it at each node, which needs no new field.
But a message can overtake the addition of that crew, and a relay that lacked the addition would pass it to no one. So the sender sets a flag, for 1 B.

## Cost
A single resource has no way to write to its division's relay alone. It can write to `ic`, which the division reads on the way.
