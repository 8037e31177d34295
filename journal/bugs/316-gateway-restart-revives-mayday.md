Status: open

# 316: A restart of the gateway raises a cleared mayday again

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A 911 was sent twice, the gateway stopped, and command cleared the mayday. At its restart the gateway opened a new one, and moved the device 44 km back with a fresh fix.
`5f514d1` is right, so it came with the fix of 301.

## Cause
`uplink/calls.rs` dates the held repeat from the restart. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
