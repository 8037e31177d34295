Status: fixed

# 2266: `post revoke` undid the deputy's own move

## Found by
A model that tried to break the fixes, on real processes.

## How it showed
The deputy moved a team to d2 as a cut-off thief moved it to d3. The revocation put it under d1, and an evacuation of d2 missed it.

## Cause
The way back was always the void move's former parent.

## Fix
If another signer's move is held beside it, that is the way back.

## Cost
None.

## Test
`the_way_back_from_a_thiefs_move_is_to_where_the_other_post_put_the_unit_meanwhile`, which was written with the fix. The tester's script failed without it.
