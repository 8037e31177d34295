Status: open

# 222: One start under a misspelt catalogue locks a node out of the right one

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A radio's `settings.toml` had a misspelt reading, so it could not link. It saved a reading and a mayday. With the right file it then exited with "Put settings.toml back".
So the mayday was on its disk, and could not leave. `5f514d1` starts.

## Cause
The fix of 208 saves the catalogue with the first batch, though no neighbour has accepted it, and refuses any other from then on. That fix stays, as the old bug relabelled
values in silence and this one is loud.

## Fix
None has been tried yet. The catalogue could be saved only once a link has come up under it. Accepting any rename in place would bring 208 back.

## Test
`catalogues::open_a_disk_that_never_linked_under_a_misspelt_catalogue_starts_under_the_right_one` is expected to fail.
