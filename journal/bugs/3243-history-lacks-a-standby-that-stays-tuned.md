Status: fixed

# 3243: The history lacks a standby that stays tuned to a gone crew's net

## Found by
Swarm seed 120000099, with `--nets`, at `431e3c65`.

## How it showed
A radio stayed beside a crew that went home. Its fixes went on arriving, with true ages, though the history gave it no way to anyone.

## Cause
The bench. The crew's standby was left alone in its ring, so it had no other net to be tuned to. Its radio stayed on the old channel, and served the radio there.

## Fix
`overhears` now comes from how the radios are tuned, and no longer from the steps. Switching the idle radio off would have changed the run, and a real one stays on until someone retunes it.

## Test
The scenario crate's `a_radio_that_stays_beside_a_gone_crew_overhears_its_standby_only_while_that_has_no_other_net`.
