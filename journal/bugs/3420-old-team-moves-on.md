Status: a limit; the checker was too strict

# 3420: An evacuation awaits a crew whose old team has moved into its target

## Found by
Swarm seed 97000011 on nets. It was then shown on links, and at `389950af`.

## How it showed
A crew was moved from one division's team to another's, and saved that. Before `ic` had heard so, it moved the crew's old team to a third division, and evacuated that one.
Its roll call named the crew's radios as pending, though they had never been in that division. In the swarm's seed, a radio that then joined the crew applied the order.

## Proof that the issuer can't know
Take the same calls, with the ridge rising two seconds sooner, so that the crew never gets its own move. It is then still with its old team, which is now in the target, and the evacuation must bind it.
Until the crew's departure arrives, `ic` holds the same records in both histories. When it does arrive, the radios are `left`.

The same goes for a radio that joins the crew before it has that departure. That is the limit of [1745](1745-checker-and-a-newcomer-to-a-moved-team.md), by way of a second move.

## Fix
The checker lets such an evacuation name the crew's radios until its issuer must have the departure, and lets a radio take it until that radio must. A notice has no such excuse.

## Test
Two tests at the end of the checker's `seeming`, and `a_roll_call_may_await_a_crew_whose_old_team_has_moved_into_the_target_until_it_hears_that_it_had_left`, which plays [the scenario](3420-old-team-moves-on.toml) under ten seeds.
