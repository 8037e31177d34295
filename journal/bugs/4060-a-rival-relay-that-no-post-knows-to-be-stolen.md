Status: open

# 4060: Of two running rival relays, the earlier can shut out the later

## Found by
Swarm seed [700029](4060-700029.toml), with `--audiences --extras`, at `3804d2d4`.

## How it showed
The posts were apart, and each gave a team a new relay, 4 s after the other. The bench kept the first running as a stolen one, and did the same with the division's relays.
The team's second relay was served for about 20 s, and was then heard by no neighbour again. Its orders reached no one. The posts had the alarm `change_lost` for the team.

## Cause
This is from the history and from reading. The claims themselves were not logged.
Neither post knew of the other's relay, so none had named the first one's key as stolen. Each relay claims the unit once a neighbour has served it for 20 s, and two relays can each have one. If both claim, the greater version wins.

No node can tell which of them is in the right hands. The alarm asks a person to check, and to replace the relay again, which the bench does not do. But the manual said that the later to start wins, and here it lost.

## Fix
None. The bench could follow the alarm, as it does for two radios with one name. The checker must then take the relay that has lost for one that is cut off.

## Test
`open_the_later_of_two_running_rival_relays_is_served` in `tree/units/open.rs`.
