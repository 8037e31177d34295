Status: open

# 2217: A post that missed one of a thief's moves keeps it

## Found by
Reading, while fixing [2202](2202-revocation-keeps-the-thiefs-first-move.md).

## How it showed
If the called post was off, emptied or on the last release as a thief moved one unit twice, `post revoke` puts the unit where the first move did.

## Cause
A move does not say who signed the ones before it, and only a post's own record does.

## Fix
None yet. A thief could lie in such a field. The verb could list the move that it lacks as a deed of unknown signer, and ask.

## Test
`new_relays::posts::open_a_post_that_missed_the_first_of_a_thiefs_two_moves_lists_both`.
