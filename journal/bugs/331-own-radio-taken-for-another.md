Status: fixed

# 331: A restart takes the gateway's own radio for another

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A gateway ran on through a replacement and served the new radio. At its next restart it dropped that radio's waiting UNABLE and forgot its open 911, so another handset moved the mayday 44 km.
It came with the fix of 318.

## Cause
The owner of the memory was set once for each run, while calls took up a new token at any time.

## Fix
Calls are bound to one node. After a call has failed, the next first asks who answers (`node.rs`). If that is another node, all feeds and errands stop, the memory is handed over, and they start again.
A replacement under a running gateway keeps the whole memory. A node of another name is treated as it is after a restart, which closes the gap that 318 had left.

## What failed
Dropping the memory at a replacement too was tried. A mayday that was cleared meanwhile was then never cancelled on the map, and a call that had died with the first radio would not be raised again.

## Cost
One more local read after each call that fails. A running gateway takes a node of the same name in a new incident for a replacement, and raises its open calls there.

## Test
`SwapTest` and `OtherRadioTest` in `interop/test_tak_swaps.py`.
