Status: fixed

# 2051: A host took the word of its own disk

## Found by
A model testing from outside, on real processes: the outside cases `tree/revocation_confirmed_by_ics_own_disk` and `stores/restored_host_checks_bans_against_itself`.

## How it showed
A cut-off `ic` with a single resource replied to a revocation without `only_here`. It lost its disk, and the radio got orders again. A restored division with no link at all said that it had checked its bans.

## Cause
Both asked whether another *unit* had spoken, and meant another *machine*. A hosted unit is on its host's disk.

## Fix
Both ask `Topology::share_a_machine`. A post that is the only relay of its incident has no one to hear, so its bans count as checked.

## What failed
`Heard::has_witness` also counts a hosted unit, as a witness that an unheard crew is empty. We left that. It decides only when no other relay has a radio, and `ic` would then be stale for good after each restart.

## Test
`units::hosted::a_revocation_that_only_the_posts_hosted_units_have_is_only_here` and `a_host_does_not_check_its_bans_against_its_own_disk` failed without the fix. Both cases are right.
