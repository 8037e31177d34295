Status: fixed

# 2215: The roster stopped half way at two units of one name

## Found by
A model testing the operator's tools from outside, on real processes: the outside case `roster_stops_halfway_at_two_units_of_one_name`.

## How it showed
Both posts had added a crew while apart. `--apply` made some changes, and stopped at the same row each time, with wrong advice.

## Cause
The plan goes by names, so it saw one crew, and the post refused the name.

## Fix
While two serving units have one name, a roster that would change anything is refused whole, with their codes.

## Test
`daily_roster::a_roster_changes_nothing_while_two_units_have_one_name`. It was not run without the fix, but the outside case was.
