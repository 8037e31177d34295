Status: open

# 224: An upgrade from 0.2.0 by way of `5f514d1` moves a radio that joined in between

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A reassignment of a crew under 0.2.0 still stood. Under `5f514d1` a radio joined that crew, and stayed. After the next upgrade it was moved, with a `repeat`.

## Cause
The fix of 204 takes a card with no mark of its last move for one of 0.2.0, and `5f514d1` left no such mark either. That comes from reading. The fix stays, as without it
every upgrade from 0.2.0 loses its standing reassignments.

## Fix
None has been tried yet. A move under `5f514d1` has a `tag`, which those of 0.2.0 lack.

## Test
It has none yet, as it needs disks that both releases have written in turn.
