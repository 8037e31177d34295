Status: fixed

# 2203: After `post revoke`, a radio's restart moved its team

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
The team went back to a parent that it had had when that radio was enrolled, on every node.

## Cause
The move back was signed after the thief's was void. It so had generation 0, and lost to any old move, such as the one in a radio's key.

## Fix
That of [2057](2057-interrupted-revocation-misplaces-a-unit.md).

## Cost
None.

## Test
`a_unit_goes_back_to_where_the_last_honest_move_put_it` in `season/stolen_post.rs`, which was written with the fix. The tester's script fails without the fix, and is right with it.
