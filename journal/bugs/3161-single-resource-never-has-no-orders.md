Status: fixed

# 3161: A single resource was never told that no order stands

## Found by
A model that read each reply for the mistake of 3008.

## How it showed
Its list of orders was always `partial`, so its phone said "No standing order is known here, but there may be one" all day.

## Cause
The list was taken to speak for the host, whose other teams' orders it lacks. But it has every order that can bind the device.

## Fix
The list names the device as what it covers, and is whole. [Replies that name a hosted unit](../hosted-names.md) has the rule and the options.

## Test
`single_resources::a_teams_leader_is_given_the_all_clear_for_no_more_than_was_read`. Without the fixes it fails earlier, at the list of maydays.
