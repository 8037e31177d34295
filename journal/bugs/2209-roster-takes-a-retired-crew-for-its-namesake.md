Status: fixed

# 2209: The roster took a retired crew for its namesake

## Found by
A model testing the operator's tools from outside, on real processes: the outside case `roster_takes_a_retired_crew_for_its_namesake`.

## How it showed
A radio was left in a retired crew. The roster added a crew of that name with that radio, never reassigned it, and said that the incident matched the file.

## Cause
Crews were compared by name. A radio in a retired crew was also never listed as missing.

## Fix
The radios that `needs_crew` names are in no unit of the file, so each is reassigned, or listed as missing.

## Test
`daily_roster::a_radio_that_is_left_in_a_retired_crew_is_not_in_that_crews_namesake`, on real processes, failed without the fix.
