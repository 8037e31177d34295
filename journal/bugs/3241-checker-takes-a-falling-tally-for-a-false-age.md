Status: fixed

# 3241: The checker takes a tally that falls late for a false age

## Found by
A scenario on nets in which 24 radios join one crew, under 2 of 6 seeds, at `431e3c65`.

## How it showed
`ic` had 288 events for a division as of 167 ms before, and the division had shown 294 a second earlier. That counted as wrong.

## Cause
The checker. It takes a unit's tally only to grow once every move is 60 s old. A leaver's card came over 100 s late, so the tally rightly fell.

## Fix
It is late, and not wrong, if the unit's own summary had more devices than the other, and the devices that had left it had sent at least as many events as differ. A join that hides a leaver in the count is not excused.

## Test
The checker's `a_tally_that_falls_because_a_leaver_was_still_counted_is_only_late`. It is still wrong with equal counts of devices, with one event more than the leaver sent, or in a unit that no one has left.
