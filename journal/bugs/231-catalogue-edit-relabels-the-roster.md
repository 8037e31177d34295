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
A file that an earlier release made has no names. It has only the check of 208, as nothing records what was meant. No fix has been tried for that, and it has no test.

## Cost
Those names, in each folder. Earlier releases ignore them.

## Test
`an_edit_that_would_relabel_the_roster_is_refused_before_any_node_has_run`, in `crates/cli/tests/roster.rs`.
