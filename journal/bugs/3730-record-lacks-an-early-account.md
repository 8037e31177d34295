Status: fixed

# 3730: The record lacks an account that came before its unit's right to give it

## Found by
The swarm, with `--answers --routes --leaders`, in seed 370090. It was in no release.

## How it showed
`ic` listed someone as accounted for, and its record never had an `accounted` line for them.

## Cause
The radio had moved into a strike team, which accounted for it. `ic` had restarted on an old disk, and got the account 2 s before the radio's card.
The record notes only those whom the unit is known to have been above, and asked that once, as the account came. The roll call asks at each read.

## Fix
The record keeps the names that have no line yet, and asks again when a card, a new radio or a change to the tree comes. A start finds those names again from its disk.

## Test
The two tests that match `roll_calls gets_its_line_then`. They cover a move, a new radio, a moved crew and a restart.
