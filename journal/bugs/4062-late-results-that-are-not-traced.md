Status: open

# 4062: Three late results that are not traced

Each was only late, and came too close to the release to be traced.

| scenario | build | result |
| --- | --- | --- |
| `echelon sim --swarm-scenario 750119 --reach --routes --leaders` | `7d14ccc3` | A leader's order was neither given nor refused in time. It is fixed, as [6205](6205-a-request-hangs-when-its-leader-leaves.md) |
| `echelon sim --swarm-scenario 750143 --reach` | `7d14ccc3` | The position and presence of a mayday's caller were late |
| `scenarios/reach-no-relay.toml`, seed 12101 | `578d68a4` | Two maydays were late at `ic` |

In three seeds of that last scenario, the slowest maydays took 42 to 52 s to show on the mates' pages, where the goal is 10. The medians were 0.7 to 3.2 s.

## Test
`open_bugs::huddles::open_a_mayday_shows_on_every_mates_page_within_seconds`. The second row has none.
