Status: open

# 318: A gateway that moves to another radio takes the first one's orders and answers along

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A gateway with `--certs` was pointed at another node. It sent the old radio's private evacuation, and saved the old radio's waiting UNABLE as the new one's.
`5f514d1` is right, so it came with the fix of 305 and 307.

## Cause
`memory.rs` names its file by the port alone, and does not check whose it is. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
