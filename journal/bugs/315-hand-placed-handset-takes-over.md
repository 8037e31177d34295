Status: open

# 315: An idle, hand-placed handset takes over the radio's position

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A phone lost its GPS fix for one report. Another handset's old, hand-placed point, 44 km off, was saved as fresh, and the phone stayed refused.
`5f514d1` is right, so it came with the fix of 313.

## Cause
`uplink/positions.rs` counts a standing point as a fix. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
