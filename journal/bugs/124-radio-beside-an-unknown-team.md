Status: partly fixed

# 124: A radio beside a team that its card did not name never connected

## Found by

A model testing from outside.

## How it showed

A radio was reassigned while off, and switched on at its new team. Or it lost its disk away from home, and its crew restarted. Its mayday reached no one, and it got no evacuation.

## Cause

A device dialled only its own team, and a crew beckons only a radio with which it has had a session.

## Fix

After 10 s with no crew that leads to `ic`, a device knocks at all the others (`router/search.rs`). A knock is a datagram of five bytes that leaves no state at either end. A crew that leads higher
answers with two invitations, and only then is it dialled. A lost radio sends 40 knocks a second, three in four of them to its own division.

On real processes, twelve radios that each heard one crew of 70 had their maydays at `ic` in 21 to 27 s.

## What failed

The first fix dialled one crew of each of four teams at a time, after 20 s. A second tester showed that to be late with only 14 teams, if a radio hears one crew in five: four maydays of twelve took
over 60 s, and the last 84 s. A hello takes 191 B on the air, so no schedule of hellos could be much faster.

A crew can't call a radio that it has never heard, as only units have addresses.

## What is left

These limits are worked out from the rates, and were not measured. A radio beside another division is late if the other divisions have more than about 300 crews. One that still hears its own crew and has no mayday open knocks more slowly, and can be late with about 100.

No search by address can be in time at full size. A datagram takes at least 29 B on the air, so a radio of 20 kbps sends under 4,400 in the 50 s after it has found its link dead. That is about two for each of 2,000 crews,
and a link that loses 30% loses both once in eleven times. The cure is a broadcast, which the radio model does not have.

## Cost

The wire has two more datagrams. A lost radio spends 1,320 B a second on knocks, where its hellos took 764 B. On a network where every address answers, a device whose team is dead becomes the guest of a distant crew.

## Test

In `guests`: `a_radio_that_was_reassigned_while_off_finds_the_team_that_it_stands_with` and `a_visitor_on_an_empty_disk_finds_the_one_crew_in_range_although_that_has_restarted` fail with no search.
In `guests::search`: `radios_that_each_hear_one_crew_of_another_team_all_find_it_within_a_minute` failed with the first fix, as did the first shape of `a_lost_radio_finds_the_last_of_many_teams_within_a_minute`.
`open_a_lost_radio_finds_the_last_of_two_thousand_crews_within_a_minute` shows what is left, and is expected to fail.
