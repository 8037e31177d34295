Status: open

# 3281: A departure leaves out a radio that had joined its crew

## Found by
[The outside check of departures](../outside-check-departures.md), on real processes over emulated radios.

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

## Fix
None has been tried. A radio whose card puts it in the crew could join the departure, unless it is proved to have come later. Posts already add late enrolments in that way.

## Test
`roll_calls::departures::open_3281_an_evacuation_follows_a_radio_that_its_emptied_crew_has_forgotten` is expected to fail.
