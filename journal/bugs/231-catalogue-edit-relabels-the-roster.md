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
A file that an earlier release made has no names. It has only the check of 208, and no fix is possible. A roster of a medic whose catalogue was then edited to start with `dozer` leaves
the same places and the same catalogue as a roster of a dozer that was made under the edited one. The first must be refused, and the second must start.

## Cost
Those names, in each folder. Earlier releases ignore them.

## Test
`an_edit_that_would_relabel_the_roster_is_refused_before_any_node_has_run`, in `crates/cli/tests/roster.rs`.
Expected to fail: `open_an_edit_that_would_relabel_an_earlier_releases_roster_is_refused_before_a_first_start`, in `crates/cli/tests/upgrade.rs`.
