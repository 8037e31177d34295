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
A link comes up only between equal catalogues, so the disk now records how many of its entries it had while it reached `ic`. An edit of those is refused as before.
Values under any other entry have been seen only by nodes with the same mistake, so a start converts them by name, in one batch (`disk/conversion.rs`). That covers a wrong order, a missing
or extra entry and a wrong resolution.

A value whose name is gone, as a misspelt one is, is left out of its event, and the start logs the name. The event itself leaves. Its row is kept as it was in the table `l`,
since the new catalogue may be the wrong one, and the value returns if its name does before the node has reached `ic`.

A critical event also gets such a value at the end of its text, as in `[wnid_kph=80.5]`. So it reaches `ic` under the name that it was given, with no guess at what was meant.

The name can't be guessed: a radio that saved `co_ppm` by a slip for `co2_ppm` has the same disk and the same mended file as one that did measure `co_ppm`. But the operator knows, and can say so in a table `[renamed]` of `settings.toml`.
The conversion then goes by that. It is a table of its own, since a capability is only a name and has no entry that could take a field, and it is no part of what nodes must agree on.

Until the node has reached `ic`, its status lists the names that have no place, as the doubt `unplaced_values`. Then a radio reports its own such values in one critical event, as in `wnid_kph=80.5 (from 3 to 91)`
(`disk/conversion/set_aside.rs`). That is the last value and the extremes, which is what a range of telemetry would have had. The event and the record that it has been made are one batch.

Bug 239 has the disks of older releases.

## What is left
Once `ic` has been reached, `[renamed]` comes too late, and the values stay text.

## What failed
A model that tested the first version from outside broke two of its rules. The rest were judged on paper.

- Passing a name's values to a new name that looked like a respelling. It turned `co_ppm` into `co2_ppm`, and metres into kilometres. No rule can tell a slip from another quantity.
- Taking any link as proof. A crew and its radio that shared a misspelt file vouched for each other, and were both locked out.
- Saving the catalogue only once a link has come up. A radio that saved under a wrong order of entries would then have its values relabelled, which is bug 208.
- Accepting a rename in place and nothing else. A wrong order or resolution would still lock a mayday in.
- Sending that text at the conversion. The new catalogue may be the wrong one, and the event would then outlive the values' return.
- Sending it as telemetry. A restart or a busy link would fold it into a range, which has no text.
- Refusing when a name is gone. A radio with one entry too many could then never start under the right file.

## Cost
Three bytes in the row `L`, which is written once more when a disk first reaches `ic`. A conversion reads all of the disk's events. A critical event's text can grow after it was saved. A radio with unplaced values saves one event that no client gave it.

## Test
The suite `catalogues`, and `a_mayday_that_was_saved_under_a_misspelt_catalogue_leaves_once_that_is_mended` in `crates/cli/tests/radio.rs`, on real processes.
`values_that_were_saved_under_a_misspelt_name_reach_ic_once_as_text` takes the place of an expected failure, and `…_reach_ic_under_the_name_that_a_person_gives` has `[renamed]`.
