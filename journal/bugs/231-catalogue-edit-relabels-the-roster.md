Status: fixed, as a doubt

# 231: An edit of the catalogue before the first start relabelled the roster

## Found by
A model testing from outside, on real processes.

## How it showed
After `init --roster`, `dozer` was put at the head of the capabilities. The medic then showed as a dozer, and the sawyer as a medic, with no warning.

## Cause
`directory.bin` has capabilities by their place, and did not say what those stood for. The fix of 208 checks them against the store's catalogue, and there was no store yet.

## Fix
The file now ends in the names of the places that it uses, and a catalogue that does not start with those is refused.

## The doubt
A file that an earlier release made has no names, and the node can't know whether the catalogue has been edited since. These two histories were run on `5f514d1`:

- `init` with a roster of one medic, and then `canoe` is put at the head of the capabilities.
- `init` with a roster of one canoe, and `--capability` for `canoe` and then for each of the four usual ones, which moves those behind it.

They leave the same `settings.toml`, and directories of the same length and the same ending, which is the roster. The first must be refused, and the second must start.

So it does not help that `init` usually starts the list with `medic`. Even `--capability medic` alone moves it, and a refusal of every such list would lock out a radio that has lost its disk.

So on such a file, rosters and summaries have the doubt `capabilities_unchecked`. A person checks the names, and runs `echelon confirm-capabilities` on `ic`'s folder, which writes them into its `directory.bin`. From its next start `ic` refuses an edit that would
relabel them, and says in its adverts that the names are known. Each node passes that down. It needs no signature of its own, as a link comes up only between equal catalogues and trees, and only an upstream's word counts.

A node keeps that word only in memory. After a restart it has the doubt again until its upstream is heard, unless it has been given `ic`'s file.

## What failed
A signed record of the confirmation was ruled out on paper. It needs a request, an item, a place in comparisons and a row, for one bit that an advert can carry. Nor would it guard an `ic` that had lost its disk against a later edit, as the file does.

## Cost
Those names, in each folder. Earlier releases ignore them. Each advert has one more byte.

## Test
`an_edit_that_would_relabel_the_roster_is_refused_before_any_node_has_run`, in `crates/cli/tests/roster.rs`.
`the_capabilities_of_an_earlier_releases_roster_are_in_doubt_until_they_are_confirmed_at_ic`, in `crates/cli/tests/upgrade.rs`, runs the folders of `5f514d1`.
