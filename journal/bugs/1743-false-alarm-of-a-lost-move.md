Status: fixed

# 1743: A move that overtakes its new division's addition is said to have lost

## Found by
Swarm seed 1585323, at `9f440dfe`.

## How it showed
A crew that had just started on an old disk gave the alarm `change_lost` for its team's only move.

## Cause
A move waits until the addition of its new parent has come. The alarm skips such a move, but used another test for it, by which every division counts as known, since its parent can only be the top.

## Fix
Both use the one test.

## Test
`a_move_that_overtakes_the_addition_of_a_division_has_not_lost` in `crates/incident`, which failed without the fix.
