Status: fixed

# 2230: A receiver that sends only GGA gave no position

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
gpsd had a moving fix, and the radio saved none.

## Cause
A fix was new only if its time was, and gpsd gives none without a date.

## Fix
Such a fix is new if its point is, or if it is the receiver's first. It is saved with no age.

## What failed
The first fix waited for the point to change, so a second tester's receiver that stood still gave no position.

## Cost
None.

## Test
`a_receiver_with_no_date_gives_undated_fixes_as_it_moves`, which was written with the fix.
