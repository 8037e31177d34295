Status: fixed

# 3600: On half-duplex links, a critical event can miss its minute behind hundreds of maydays

## Found by
[Scenario 66224](../../scenarios/once-failed/66224.toml), after [the changes for bad days](../bad-days.md).

## How it showed
One critical event of 986 reached `ic` after 61.2 s. Under 20 redraws of the losses, 8 runs were late, and the slowest event took 80 s.

## Cause
The scenario sends about three maydays a second up each division's link. A link that is behind on critical events sends few copies, except of a mayday that is under 5 s old, and here there always was one.
So each mayday crossed 2.5 times where the loss calls for 1.4. Maydays took 700 B/s of one uplink, and other critical events 96 B/s of the 115 that they needed.

## Fix
Such a link repeats at full pace only a caller's first open mayday. A later one still goes ahead of other events, and goes again as soon as it is known to be lost.

| under 20 redraws | late | slowest event of each run, s |
| --- | ---: | ---: |
| before | 8 | 33 to 80 |
| the fix | 0 | 33 to 53 |
| the fix, and acknowledgments that wait 100 ms for a ride | 0 | 30 to 52 |

The last row gained too little to keep, though bare acknowledgments take a tenth of that link.

## What failed
These came before the link's air had been counted. Each was tried on the scenario's own seed and on ten others.

| change, while the uplink has over 16 critical events to send | its own seed | others that broke a promise |
| --- | --- | ---: |
| none | late | 3 |
| receipts take no early second way | late | 3 |
| a new evacuation's receipts are not repeated in each frame | late | 4 |
| both | late | 3 |
| a late mayday does not go round the ring of divisions | in time | 4 |
| nor does it at any other time, while the uplink answers | in time | 5 |

The last two would have made the test pass, but only by drawing its losses afresh.

## Test
The scenario is in `scenarios/once-failed`, unchanged. For a time it was an expected failure instead, which a second reader refused.
