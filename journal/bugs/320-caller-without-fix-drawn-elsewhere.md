Status: open

# 320: A caller with no fix is drawn at another handset

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
One of two handsets on a radio called with no fix. The mayday was drawn at the other, even after the caller's fix returned.
`5f514d1` is wrong too, so the fix of 303 is incomplete.

## Cause
In `handset/listen.rs`, an alert with no fix does not claim the radio's position. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
