Status: fixed

# 3542: A crew that is moved twice stops dialling the only parent in its range

## Found by
Seed 53 of the swarm with `--departures`, when other changes drew its losses afresh.

## How it showed
A partition healed, and a crew got two moves within a second. It was out of contact from then on, though its first team was still in range.

## Cause
The first move gave it its old standby as a parent, which it heard at once, so it stopped dialling its first team. At the second move it kept only those that it was dialling, and that standby's link then went.
A unit recalled its former parents only when it had no old way left to try.

## Fix
It recalls them whenever it hears neither its new ways nor any old one.

## Test
That seed, and `units::departures::a_crew_that_loses_its_second_parent_on_the_way_to_a_third_dials_its_first`.
