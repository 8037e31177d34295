Status: open

# 3342: On a slow net, a team's new relay can take over a minute to catch up

## Found by
The test of [2561](2561-a-teams-new-relay-lags-on-nets.md), when other changes drew its losses afresh.

## How it showed
The relay was ready after 62 to 64 s on `d735505a`, and after 48 s on `9845c4a9`. [The journal](../slack.md) has the figures.

## Fix
The stolen relay can't hear its successor, and calls into its rounds. Many calls and long turns are lost, and each step of a comparison is tried several times.
Sending the division's roster last did not help: the scenario keeps every promise on one of seeds 1 to 3, with that and without. [Two other mends failed](../net-spare-air.md#what-failed).

## Test
`a_teams_new_relay_in_a_large_division_catches_up_in_a_minute_on_a_slow_net` passes or fails by the draw.
