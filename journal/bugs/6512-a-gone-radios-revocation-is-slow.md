Status: open

# 6512: The revocation of a radio that has gone home takes a minute to reach the crews

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
A crew of 128 had gone home, and was on [a list of the gone](../lists-of-the-gone.md). One of its radios was revoked, with every link up. The news took 40 to 77 s to reach another crew, which meanwhile gave that radio a later order, and passed on its false mayday. With too few gone for a list it takes under a second.

## Cause
From reading. `Gone::has_amendment` takes a revocation for history too, so `merge_amendment` passes it to no one. It then moves one tier with each comparison.

## Fix
None yet.

## Test
`open_bugs::thefts::open_the_revocation_of_a_radio_that_has_gone_home_reaches_every_crew_at_once`, which passed with 100 radios.
