Status: open

# 3420: An evacuation awaits a crew whose old team has moved into its target

## Found by
Swarm seed 97000011 on nets. It was then shown on links, and at `389950af`.

## How it showed
A crew was moved from one division's team to another's, and saved that. Before `ic` had heard so, it moved the crew's old team to a third division, and evacuated that one.
Its roll call named the crew's radios as pending, though they had never been in that division. In the swarm's seed, a radio that then joined the crew applied the order.

## Cause
It was not traced. Until a move is known to be saved, the old chain's evacuations bind the unit, and that chain now leads to the third division. The error is on the safe side.
`ic` may have had no way to know better, in which case the checker is too strict.

## Test
`net_roll_calls::open_no_roll_call_awaits_a_crew_whose_old_team_has_moved_into_the_target` plays [the scenario](3420-old-team-moves-on.toml).
