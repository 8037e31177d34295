Status: open

# 5008: A crew may count as out of a chain too soon, after a thief's retirement is voided

## Found by
A model, by reading, for [lost moves](../lost-moves.md). It has not been shown.

## How it would show
A thief's post retires the new parent of a crew that is being moved, and the crew gives the move up. That post is revoked, so the move stands again. A post that has never heard of the move then retires the same parent.
The crew counts as out of that chain at once, so an evacuation that the chain gives before the crew has heard does not bind it.

## Cause
The departure by which a crew gives up a move is named after the move alone, so the first serves for the second retirement too.

## Fix
None.

## Test
None. It needs a post that may retire a unit, and yet lacks a move that every other node has.
