Status: fixed

# 155: A division that restarted while `ic` was dead told no one whom it had heard

## Found by
A model testing from outside saw it in two load runs, and left it as a lead. The simulator then showed it.

## How it showed
With `ic` dead, any division but the first restarted. Each node below it that restarted too named its own live parent as `unheard`, for as long as `ic` was away.

## Cause
A unit gives its word to those below only once its upstream has given one. That counted only if some of the word could be taken, and a division can take nothing from the division beside it.

## Fix
Any word from a level upstream ends the wait. Those below still name `ic`, which is true.

## Test
`guests::picture::a_division_that_restarts_while_ic_is_dead_names_only_ic_as_unheard` failed without the fix.
