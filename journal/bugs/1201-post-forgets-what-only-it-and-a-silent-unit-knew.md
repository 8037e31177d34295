Status: fixed

# 1201: A post on an old disk gave an all-clear without a newcomer

## Found by
A model testing from outside, on real processes.

## How it showed
A dozer was enrolled directly under `ic`, and went behind a ridge. `ic` came back on a backup and evacuated everyone. The roll call was whole without the dozer, and the wait exited 0.
The same happened after 22 s to a radio in a cut-off crew that had been added directly under `ic`.

## Cause
An enrolment is kept by the posts and by its division. A division that `ic` hosts is on `ic`'s disk, so both copies were lost at once.

An added unit with no one on the roster also made no roll call of a post `partial`, on the ground that a post knows every name. That is false after a lost disk, unless the unit's division has been heard. So a real division that was added and then cut off fared the same.

## Fix
Every division keeps the enrolments of a hosted one, and the proof for a new order's roll call covers them. An empty division that is out of reach makes a roll call `partial`, unless it was added since the post's start.

## What failed
To send all enrolments to all divisions was weighed. A season has tens of thousands, and each would cross twenty uplinks.

## Cost
One more record on each division for each device that works directly for `ic`. After a post's restart, a division that has crews but whose relay has never run keeps a wait from exiting 0. Start it, or retire it.

## Test
`a_post_that_loses_its_disk_still_awaits_a_silent_dozer_of_its_own`, on real processes, and `units::a_post_on_an_old_disk_never_takes_a_cut_off_division_for_empty`.
