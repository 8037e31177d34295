Status: fixed

# 2204: `post revoke` could not put a direct crew back

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
The crew fell to its founding team, and the verb exited 0.

## Cause
The move back did not say `direct`, and its refusal was only printed.

## Fix
It says `direct`, and a move that can't be undone gives exit 1.

## Cost
None.

## Test
`a_unit_goes_back_to_where_the_last_honest_move_put_it` in `season/stolen_post.rs`, which was written with the fix. The tester's script fails without the fix, and is right with it.
