Status: fixed

# 2217: A post that missed one of a thief's moves keeps it

## Found by
Reading, while fixing [2202](2202-revocation-keeps-the-thiefs-first-move.md).

## How it showed
If the called post was off, emptied or on the last release as a thief moved one unit twice, `post revoke` puts the unit where the first move did.

## Cause
A move does not say who signed the ones before it, and only a post's own record does.

## Fix
A move does name the parents that its unit has had. Each of those that the record lacks is now listed as a deed that the relay "may have" made, with `unseen`. `post revoke` changes nothing until a person has ruled on it, even with `--after none`.

## What failed
A field for the earlier signers was ruled out, as a thief could lie in it. One who changes the program can also misname the former parents. The list then shows that move, so a person sees where the unit would go.

## Cost
A post that was emptied asks about all the earlier moves of each unit that the stolen relay moved last. A move names each former parent once, so a unit that went to and fro has fewer deeds than moves.

## Test
`new_relays::posts::a_post_that_missed_the_first_of_a_thiefs_two_moves_lists_both` failed without the fix.
