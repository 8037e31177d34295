Status: fixed

# 2222: A new radio let a revoked handset in for 45 s

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
The radio reached its crew before news of its enrolment did. Its list of bans was empty and had no doubt, and the handset accepted an evacuation in its holder's name.

## Cause
The crew compared with it before it knew whose place it took, and offered the old radio's bans only at the next routine comparison.

## Fix
A node that merges a replacement sends the bans of the radios that it replaces.

## Cost
None that we measured.

## Test
`bans::a_new_radio_that_brings_its_crew_the_news_has_the_old_ones_bans_once_it_has_no_doubt` failed without the fix.
