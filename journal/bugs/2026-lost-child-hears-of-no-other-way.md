Status: fixed

# 2026: A child whose parent has burnt never hears of its move or reassignment

## Found by
A model that tested real processes from outside: the outside cases `backhaul/team_behind_nat_never_hears_of_its_move` and `backhaul/radio_never_finds_an_added_crew`.

## How it showed
A team behind NAT, or a radio, could dial `ic` and its new unit. Neither an evacuation nor a mayday crossed in 150 s.

## Cause
The enquiry of [1720](1720-child-stranded-by-a-new-address.md) asked only after the dead parent's key and address.

## Fix
An enquiry now carries a Bloom filter of the additions, moves, addresses and new relays that the asker holds. Whoever is asked answers with a signed change that is not in it, the nearest first. So a lost node learns the tree from any unit that it can dial,
with no session, and that unit keeps no state. A radio then hails the new crew, whose session brings its orders. The cases take 25 s and 21 s.

Each filter has a new salt, so a false match hides a change for one asking only. With over 128 changes it covers a random share of them, so it never fills up.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| Ask after each unit of interest in turn | The asker can't name a unit of which it has never heard |
| Send one digest, and get a change at random | A long season has hundreds, and a lost node lacks two or three |
| Open a session with a post | A post serves no devices, and every lost unit would cost it a comparison |

## Cost
An enquiry has 35 B where it had 17. Whoever knows a serving unit's link key, such as a revoked radio, can learn the names and addresses of added units. A change that is longer than one packet is not offered.

## Test
`season::new_addresses::a_team_whose_division_has_burnt_learns_of_its_move_to_a_new_one` and `a_radio_whose_crew_has_burnt_finds_one_that_was_added_since`, on real processes. Both failed without the fix.
