Status: fixed

# 308: A cleared mayday keeps sounding, an open one is sent as cancelled, or the caller is not told

## Found by
A model testing from outside.

## How it showed
No cancel went out while any unit was unheard, or while the list was longer than a page. A caller who was reassigned was shown as
cancelled. A handset that was away got no chat.

## Cause
One test of the whole list decided for every mayday, and it could not tell leaving the view from being cleared.

## Fix
The gateway reads every page of the list.
A mayday ends if the gateway cleared it, or if a list that would have it lacks it and its caller is still on the unit's roster.
The crew's list is asked when the node's proves nothing. A caller who has left gets no cancel, and the chat says so. Ends are owed
to each handset, across restarts. A cancel that the node loses with its disk is made again.

## What failed
Critical events would show a clearing directly, but a team-mate's radio does not hold them.

## Cost
A read of the roster when a mayday leaves the list. The alert of a caller who has left stays on the map for up to a day.

## Test
`test_a_list_that_is_longer_than_a_page_is_shown_whole_and_hides_no_clearing`,
`test_a_caller_who_leaves_the_team_is_not_shown_as_cancelled` and
`test_a_handset_hears_of_a_clearing_that_it_and_the_gateway_missed` in `interop/test_tak_calls.py`, and
`only_a_list_that_would_have_a_mayday_rules_it_out` in `crates/tak`.
