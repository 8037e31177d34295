Status: open

# 2075: After a GPS clock is corrected, fixes have no age

## Found by
A model testing from outside, on real processes, with the outside case `connectors/corrected_gps_clock_undates_fixes`.

## How it showed
A receiver that was 18 s ahead lost its fix, and came back with the right time. Its later fixes had no age, so the radio took an evacuation of an area far away.

## Cause
A clock counts as set only if it goes back between two fixes. Otherwise the new lag looks like a wait in a buffer.

## Fix
None yet. Forgetting the lag whenever the fix is lost would let a backlog that began then pass for new, which is the unsafe side. gpsd's count of leap seconds could tell the two apart.

## Test
`open_a_clock_that_is_corrected_while_the_fix_is_lost_leaves_fixes_fresh`.
