Status: open

# 5030: Slow or busy nets break promises with few faults or none

## Found by
The swarm, and a model that wrote scenarios for the radios that crews carry. Both ran in the simulator.

## How it showed
8 of 60 seeds with `--nets` broke a promise, and 32 of 60 with `--radios` too. At `32c7234d`, each of these did so on 3 of 3 seeds:

| scenario | result |
| --- | --- |
| [Three people change batteries](5030-batteries-on-narrowband.toml), in crews of 20 at 9.6 kbps | People in reach show as absent, and orders and critical events can be late |
| [People talk on a task force's channel](5030-task-force-under-voice.toml) | People in reach show as absent for over a minute |

By reading, a net that never has air to spare also keeps its roll calls `partial` for good after a newcomer (5033). That is the cost of [3006](3006-newcomer-whose-knocks-all-collide.md).

## Cause
Mostly not traced. They look like [1160](1160-crowded-nets-fall-behind.md), where a net is offered more than it carries, and [1550](1550-nets-that-do-not-recover.md), where each step of catching up costs a round.

## Fix
None yet.

## Test
One for each scenario, in `open_bugs::scenarios`. 5033 has none.
