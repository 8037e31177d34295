Status: fixed

# 3281: A departure leaves out a radio that had joined its crew

## Found by
A model that tested departures from outside, on real processes over emulated radios.

## How it showed
A radio moves itself into a crew, and is switched off. An evacuation or a message for that crew's team or division then awaits it.
The crew's relay comes back on an empty disk, and saves a move before it has heard anyone who knows of the radio.
The roll call or receipt is then whole without the radio, which never gets it.

| who knew of the radio | what it misses | runs that showed it | on `431e3c65` |
| --- | --- | --- | --- |
| only the crew's neighbour, as the team was cut off | the team's evacuation | 8 of 8 | 2 of 4 |
| `ic`, its division and its team. The cut-off deputy moved the crew | a message to the team | 6 of 6 | 0 of 6 |
| the same, and those three restart before they meet the deputy | `ic`'s evacuation too. The radio is under `left` | 3 of 3 | 0 of 3 |

It needs no lost disk. If the crew is cut off with the deputy, only its team hears the radio. A message then missed it in 4 of 4 runs, and an evacuation in 1 of the 2 that had the restarts.
`431e3c65` delivered both in 2 of 2.

## Cause
A departure that omits a radio is taken as proof that the radio was not there. A crew that has caught up only with one side of a partition can't know that.
`also_owed` makes up for it only if the issuer had listed the radio, and its move is proved to be earlier than the order. A restart loses that proof. Messages have no such rule.

## The first fix
A post or the crew added a radio to the departure if its move into the crew was proved to be earlier than the crew's move, or if its card was on a disk that lacked the departure.
An evacuation also followed a radio that was proved to have come before it, and a listed one that was in the crew by the order or by the node's start.

One history still failed, in 3 of 4 runs. A team is cut off, and a radio walks into one of its crews. The team evacuates itself 12 s later.
The radio is switched off, the crew's relay loses its disk, and `ic` moves the crew to another division. After the heal every roll call was whole without the radio, which never got the order.

## Fix
A card names the departures of its crew that the radio knew, and the radio [belongs to every other](../unheard-radios.md). The proofs by time are deleted.

## Test
`roll_calls::unheard`, and `a_radio_that_its_crew_never_heard_is_bound_in_shuffled_orders` in the `shuffles` suite.
