Status: open

# 2766: A GPS clock that is corrected while the node is stopped makes later fixes look old

## Found by
A model testing the fix of 2661 from outside, on real processes. That fix caused it.

## How it showed
The machine's clock was a minute out. A receiver's clock stepped back 18 s while the node was stopped for 20 s. Every later fix had no age, so any order to an area would bind the radio. Before the fix of 2661, a restart cured that.

## Cause
The receiver's lag now outlasts a restart, in `data/gps.json`. A step back that the break hides looks like a wait in a buffer, and a machine's clock that is wrong can't vouch for it, as in 2075.

## What failed
No fix was built. A receiver whose fixes began to wait 18 s in a buffer during the stop gives the same bytes at the same times, so the node takes the safe side. To undo the fix of 2661 would let such fixes pass for new and spare a radio an evacuation, which is worse.

One part could be narrowed, and was not. The noted time of the last fix is up to 10 minutes old, so the node also misses a step that is longer than the stop.

To clear it, stop the node, delete `data/gps.json` and start it again.

## Test
`test_open_2766_a_clock_corrected_during_a_restart_is_no_backlog` in `interop/test_gps_backlog.py` is the expected failure.
