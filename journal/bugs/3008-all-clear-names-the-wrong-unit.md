Status: fixed

# 3008: A team's leader was told that the division had no mayday

## Found by
A model that tested real processes at `431e3c65`.

## How it showed
`maydays` on a device that worked directly for a team said that none was open in the division, which had one.

## Cause
The list covered the team. The CLI took the second unit of the device's chain for the team, and a hosted crew is not in the chain.

## Fix
The reply names its unit. [Replies that name a hosted unit](../hosted-names.md) has the rule and the options.

## Test
`single_resources::a_teams_leader_is_given_the_all_clear_for_no_more_than_was_read`, on real processes, failed without the fix.
