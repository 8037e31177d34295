Status: partly fixed

# 222: One start under a misspelt catalogue locks a node out of the right one

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A radio's `settings.toml` had a misspelt reading, so it could not link. It saved a reading and a mayday. With the right file it then exited with "Put settings.toml back".
So the mayday was on its disk, and could not leave. `5f514d1` starts.

## Cause
The fix of 208 saved the catalogue with the first batch, though no neighbour had accepted it, and refused any other from then on.

## Fix
A link comes up only between equal catalogues, so the disk now records how many of its entries it had while it reached `ic`. An edit of those is refused as before.
Values under any other entry have been seen only by nodes with the same mistake, so a start converts them by name, in one batch (`disk/conversion.rs`). That covers a wrong order, a missing
or extra entry and a wrong resolution.

A value whose name is gone, as a misspelt one is, is left out of its event, and the start logs the name. The event itself leaves. Its row is kept as it was in the table `l`,
since the new catalogue may be the wrong one, and the value returns if its name does before the node has reached `ic`.

A critical event also gets such a value at the end of its text, as in `[wnid_kph=80.5]`. So it reaches `ic` under the name that it was given, with no guess at what was meant.

Bug 239 has the disks of older releases.

## What is left
Telemetry and capabilities that were saved under a misspelt name stay on the radio's disk, and so does a critical event's reading if the text has no room. An earlier start's telemetry travels as a range, and neither
that nor a card has any text. Nor can the name be guessed: a radio that saved `co_ppm` by a slip for `co2_ppm` has the same disk and the same mended file as one that did measure `co_ppm`.

## What failed
A model that tested the first version from outside broke two of its rules. The rest were judged on paper.

- Passing a name's values to a new name that looked like a respelling. It turned `co_ppm` into `co2_ppm`, and metres into kilometres. No rule can tell a slip from another quantity.
- Taking any link as proof. A crew and its radio that shared a misspelt file vouched for each other, and were both locked out.
- Saving the catalogue only once a link has come up. A radio that saved under a wrong order of entries would then have its values relabelled, which is bug 208.
- Accepting a rename in place and nothing else. A wrong order or resolution would still lock a mayday in.
- Refusing when a name is gone. A radio with one entry too many could then never start under the right file.

## Cost
Three bytes in the row `L`, which is written once more when a disk first reaches `ic`. A conversion reads all of the disk's events. A critical event's text can grow after it was saved.

## Test
The suite `catalogues`, and `a_mayday_that_was_saved_under_a_misspelt_catalogue_leaves_once_that_is_mended` in `crates/cli/tests/radio.rs`, on real processes.
`catalogues::open_telemetry_that_was_saved_under_a_misspelt_name_reaches_ic` is expected to fail.
