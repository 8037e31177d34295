Status: fixed

# 2210: A repeated `unit replace` offered a dead folder

## Found by
A model testing from outside, on real processes: the outside case `repeated_unit_replace_gives_a_dead_folder`.

## How it showed
The verb was repeated under its key after the unit had had another relay. It said to start the first folder, whose key was shut out. A repeated `unit add` did the same.

## Cause
A repeat that finds its folder asks the post only whether the unit is still in the tree.

## Fix
`units` gives the start of each serving relay's key in `relays`, and the verb compares its folder's key with those.

## What failed
To repeat the call itself would give the right refusal, but a post that has lost its disk would take it for a new request, and shut that folder out.

## Test
`refusals::a_repeat_does_not_offer_the_folder_of_a_relay_that_has_been_replaced` failed without the fix. The case is right.
