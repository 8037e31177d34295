Status: open

# 6320: A division's page has no line for its own team that is cut off

## Found by
A model that used the pages in Chromium.

## How it showed
`ic` evacuates everyone, and a team is cut off. `ic`'s roll call has a line for it, and the division's has none. With all safe, the division's says "This node knows of no one".

## Cause
`sight_of_roll_call` gives only `whole_on` on a node that holds a part, and so says nothing of how far it sees into that part.

## Test
`open_a_divisions_part_of_a_roll_call_names_its_team_that_is_cut_off`
