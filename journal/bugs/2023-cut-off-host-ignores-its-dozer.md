Status: fixed

# 2023: A cut-off division did not serve its first single resource

## Found by
A model testing from outside, on real processes: the outside case `tree/cut_off_division_ignores_its_single_resource`.

## How it showed
A dozer was enrolled for a division that was cut off from `ic`. It had a good link to that division, which lacked its mayday after 130 s, and had a whole roll call without it.

## Cause
A relay starts a hosted unit when its tree gains that unit, and drops packets for one that is not running. The addition was in the dozer's key, but records cross only a session, and there could be none.

## Fix
A node whose parent is hosted and silent sends that unit's additions to the host, as a summons, with the warrants that check them (`frames/introductions.rs`). That also serves a direct crew, a reassigned radio, and a cut-off host that has lost its disk.

## Cost
Two or three short packets every 3 s, from each such node while its host is silent.

## Test
`units::hosted::a_division_that_is_cut_off_serves_its_first_single_resource_and_does_so_again_on_an_empty_disk` failed without the fix. The case is right.
So is a variant on real processes with a crew in place of the dozer.
