Status: limit

# 2766: A GPS clock that is corrected while the node is stopped makes later fixes look old

## Found by
A model testing the fix of 2661 from outside, on real processes. That fix caused it.

## How it showed
The machine's clock was a minute out. A receiver's clock stepped back 18 s while the node was stopped for 20 s. Every later fix had no age, so any order to an area would bind the radio. Before the fix of 2661, a restart cured that.

## Cause
The receiver's lag now outlasts a restart, in `data/gps.json`. A step back that the break hides looks like a wait in a buffer, and a machine's clock that is wrong can't vouch for it, as in 2075.

## Fix
The receiver's last time is now noted every 5 s, in place of every 10 minutes. A first fix that is before it shows that the clock was set, as no buffer runs backwards. That covers any step that is 5 s longer than the stop.

## Proof of the limit
Let the node stop for 20 s. In one history the receiver's clock is set back by 18 s meanwhile. In the other its sentences begin to wait 18 s in a buffer. Afterwards gpsd gives the same times at the same uptimes,
and a machine's clock that is a minute out agrees with neither. To take the fixes as prompt would spare a radio an evacuation in the second history, as in 2661. So the node takes the safe side.

gpsd's count of leap seconds would tell the commonest step from a wait, but plain NMEA carries none.

To clear it, stop the node, delete `data/gps.json` and start it again.

## Test
`test_a_clock_that_is_set_back_by_more_than_a_restart_takes_is_no_backlog` in `interop/test_gps_backlog.py`. There, `test_nor_does_a_restart` plays the second history.
