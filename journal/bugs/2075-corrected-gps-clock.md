Status: fixed

# 2075: After a GPS clock was corrected, fixes had no age

## Found by
A model testing from outside, on real processes, with the outside case `connectors/corrected_gps_clock_undates_fixes`.

## How it showed
A receiver that was 18 s ahead lost its fix, and came back with the right time. Its later fixes had no age, so the radio took an evacuation of an area far away.

## Cause
A clock counted as set only if it went back between two fixes. Otherwise the new lag looked like a wait in a buffer.

## Fix
The machine's clock is a witness. If the first fix after a lost one agrees with it to 2 s, the receiver's clock was set. The machine's clock is read once for each connection to gpsd, so a receiver that sets it later can't vouch for itself.
Where the machine's clock is wrong too, a correction and a backlog look the same, and the radio takes the safe side as before.

## What failed
Forgetting the lag whenever the fix is lost would let a backlog that began then pass for new. gpsd's count of leap seconds was weighed, but plain NMEA carries none.

## Cost
A backlog passes for prompt if it arises while the fix is lost, and equals the error of the machine's clock to 2 s.

## Test
`the_machines_clock_tells_a_correction_during_a_lost_fix_from_a_backlog`, whose first half was the expected failure.
