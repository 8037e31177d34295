Status: fixed

# 222: One start under a misspelt catalogue locks a node out of the right one

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A radio's `settings.toml` had a misspelt reading, so it could not link. It saved a reading and a mayday. With the right file it then exited with "Put settings.toml back".
So the mayday was on its disk, and could not leave. `5f514d1` starts.

## Cause
The fix of 208 saved the catalogue with the first batch, though no neighbour had accepted it, and refused any other from then on.

## Fix
A link comes up only between equal catalogues, so the disk now records how many of its entries a link has vouched for. An edit of those is refused as before.
Values under any other entry are the node's own and have never left it, so a start converts them by name, in one batch (`disk/conversion.rs`). That covers a wrong order, a missing
or extra entry and a wrong resolution as well as a wrong name.

A name that is gone passes its values to the one new name that respells it. That is a guess, and it is logged. It allows two slips before the unit, or one
letter added, dropped or swapped within it, so `wind_khp` becomes `wind_kph` and `wind_mph` does not. Any other value is left out of its event. Its row is kept
as it was in the table `l`, since the new catalogue may be the wrong one, and the value returns if its name does before a link has come up.

A disk of an older release takes no catalogue as its own until it has linked, since its values are under one that is not known. Until then it behaves as `5f514d1` did.

## What failed
These were judged on paper.

- Saving the catalogue only once a link has come up. A radio that saved under a wrong order of entries would then have its values relabelled, which is bug 208.
- Accepting a rename in place and nothing else. A wrong order or resolution would still lock a mayday in.
- Refusing when a name is gone. A radio with one entry too many could then never start under the right file.

## Cost
Three bytes in the row `L`, which is written once more at a disk's first link. A conversion reads all of the disk's events. The node depends on `strsim`, which the command line already used.

## Test
The last four tests of `catalogues`, and `a_mayday_that_was_saved_under_a_misspelt_catalogue_leaves_once_that_is_mended` in `crates/cli/tests/radio.rs`, on real processes.
