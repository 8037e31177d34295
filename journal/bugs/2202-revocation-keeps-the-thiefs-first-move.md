Status: fixed

# 2202: `post revoke` kept the first of a thief's two moves

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
A thief moved a team from d1 to d2 to d3. Only the second move was listed, and the revocation itself put the team under d2. An evacuation of d1 missed it.

## Cause
A move names its former parents, but not who chose them.

## Fix
The record's index now keeps each unit's moves. `post deeds` lists the earlier moves of the same relay as deeds, with the least age that they can have, and the unit goes back to before the run of void ones.

What is left is [2217](2217-post-that-missed-a-thiefs-move.md).

## What failed
We first meant to keep the replaced changes themselves, and merge them again. They would spread with a stale word of who had saved them, and would not bind the unit to the thief's parent meanwhile.

## Cost
A row of about 40 B on a post or a division for each move or new relay. Someone who says `--after none` now voids that relay's honest earlier moves too, and the list shows them.

## Test
`a_unit_goes_back_to_where_the_last_honest_move_put_it` in `season/stolen_post.rs`, which was written with the fix. The tester's script fails without the fix, and is right with it.
