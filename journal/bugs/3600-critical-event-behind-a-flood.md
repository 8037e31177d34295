Status: open

# 3600: On half-duplex links, a critical event can miss its minute behind hundreds of maydays

## Found by
[Scenario 66224](3600-66224.toml), which was among those that once failed, after [the changes for bad days](../bad-days.md).

## How it showed
One critical event of 986 reached `ic` after 61.2 s. On `389950af` the slowest took 48.7 s. On ten other seeds, a critical event was late in one on `389950af`, and in three on `79721b0f`.
That is too few to tell a change from chance.
One of the ten also broke `counted_once` on each build. Whether that was only late was not checked.

## Cause
It is not traced. The scenario fills both divisions' uplinks with about 200 maydays, and has never had much slack ([K26](K26-maydays-cross-again.md)).

## What failed
Each was tried on the scenario's own seed and on those ten.

| change, while the uplink has over 16 critical events to send | its own seed | others that broke a promise |
| --- | --- | ---: |
| none | late | 3 |
| receipts take no early second way | late | 3 |
| a new evacuation's receipts are not repeated in each frame | late | 4 |
| both | late | 3 |
| a late mayday does not go round the ring of divisions | in time | 4 |
| nor does it at any other time, while the uplink answers | in time | 5 |

The last two would have made the test pass, but only by drawing its losses afresh. Neither was kept.

## Test
The scenario was right, and the node fails it. It has left `scenarios/once-failed` for the expected failure `open_a_critical_event_keeps_its_minute_behind_maydays_on_half_duplex_links`, which tries 64 seeds.
Another test requires that its own seed breaks no other promise, and is under 5 s late. A second reader refused the change, as it is looser, and the fix is still owed.
