Status: open

# 321: A 911 that was lost with a disk is told as cleared

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The radio lost its disk before the mayday had left it. The handset was told that it was cleared, though command never had it.
`5f514d1` is wrong too, so the fix of 308 is incomplete.

## Cause
`Listing::rules_out` takes a mayday that is missing from a whole, current list for one that has ended. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
