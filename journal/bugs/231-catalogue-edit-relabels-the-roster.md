Status: partly fixed

# 231: An edit of the catalogue before the first start relabelled the roster

## Found by
A model testing from outside, on real processes.

## How it showed
After `init --roster`, `dozer` was put at the head of the capabilities. The medic then showed as a dozer, and the sawyer as a medic, with no warning.

## Cause
`directory.bin` has capabilities by their place, and did not say what those stood for. The fix of 208 checks them against the store's catalogue, and there was no store yet.

## Fix
The file now ends in the names of the places that it uses, and a catalogue that does not start with those is refused.

## What is left
A file that an earlier release made has no names. It has only the check of 208, and no fix is possible. These two histories were run on `5f514d1`:

- `init` with a roster of one medic, and then `canoe` is put at the head of the capabilities.
- `init` with a roster of one canoe, and `--capability` for `canoe` and then for each of the four usual ones, which moves those behind it.

They leave the same `settings.toml`, and directories of the same length and the same ending, which is the roster. The first must be refused, and the second must start.

So it does not help that `init` usually starts the list with `medic`. Even `--capability medic` alone moves it, and a refusal of every such list would lock out a radio that has lost its disk.

## Cost
Those names, in each folder. Earlier releases ignore them.

## Test
`an_edit_that_would_relabel_the_roster_is_refused_before_any_node_has_run`, in `crates/cli/tests/roster.rs`.
Expected to fail: `open_an_edit_that_would_relabel_an_earlier_releases_roster_is_refused_before_a_first_start`, in `crates/cli/tests/upgrade.rs`.
