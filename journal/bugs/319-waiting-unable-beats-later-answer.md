Status: open

# 319: An UNABLE that waited on the gateway's disk overrides a later answer

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
An UNABLE waited in the gateway's file. The holder then accepted at the node. When the gateway ran again, the answer became `unable`.
`5f514d1` is right, so it came with the fix of 307.

## Cause
`uplink/answers.rs` guards only a waiting ACCEPT. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
