Status: open

# 511: `ic` gives an all-clear while it knows that a division is cut off

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
From about 10 to 50 s after a cut, `ic` knew that it could not reach a division, but said "No mayday is open." while one was.
`5f514d1` is wrong too, so the fix of 501 is incomplete.

## Cause
`views/sight.rs` ignores the links to the units below. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
