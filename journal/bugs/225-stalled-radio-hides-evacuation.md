Status: open

# 225: A radio whose disk stalls or refuses writes hides an evacuation from its phone

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The radio's disk was stalled, and `ic` ordered an evacuation. The inbox and the tallies, which are all that the page reads, were empty and not stale, and the status had no warning. That was seen through the API in 3 runs of 3.
`5f514d1` is wrong too, so the fix of 206 is incomplete.

## Cause
The order is listed from memory, but its inbox entry waits for the disk. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
