Status: fixed

# 318: A gateway that moves to another radio takes the first one's orders and answers along

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A gateway with `--certs` was pointed at another node. It sent the old radio's private evacuation, and saved the old radio's waiting UNABLE as the new one's.
`5f514d1` is right, so it came with the fix of 305 and 307.

## Cause
The memory did not say which node it was of.

## Fix
It has the node's name and the fingerprint of its token, since a replacement radio or another incident has the same name. At the node's first answer, `handover.rs` drops another
node's orders, maydays and waiting answers, and tells the handsets. Emergencies and reports that wait are the handset's, and go to the new radio.

## What failed
A file for each node was rejected. The gateway must take a 911 before it knows its node, and one that waited for a dead radio would stay in that radio's file.

## Cost
A changed token counts as another node. A memory that has no owner yet is taken to be of the first node that answers. A node that was swapped under a running gateway went unnoticed, which is 331.

## Test
`test_only_an_emergency_goes_along_when_the_gateway_moves_to_another_radio` in `interop/test_tak_memory.py`.
