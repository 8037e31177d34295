Status: fixed

# 2457: `post revoke` moves units though it is refused

## Found by
A model that read the code of `10142a9f`. We then reproduced it on that build's processes.

## How it showed
`post revoke ic --back 0 --after none`, called on `ic` itself, was refused. By then it had undone an honest move of a crew. And a revocation that voided nothing moved a unit that we had put in a leftover `ic2.moves`.

## Cause
The moves back must be signed before the warrant, and only the warrant was checked. The note of an interrupted run had the post's name alone, so the revocation of any later relay took it up.

## Fix
Before any move, the verb checks the two things for which a post refuses a warrant: that it is of this incident, and that it is not the relay in question. The note's name has the relay's serial, as in `ic.0.moves`.

## What failed
Nothing.

## Cost
A revocation that must move units needs the incident's folder to have the post's catalogue. An interrupted run that is repeated with another ruling can still take up its own note.

## Test
`stolen_post::a_revocation_that_is_refused_moves_no_unit`. Its first case is the one that failed on `10142a9f`. The note's name has no test.
