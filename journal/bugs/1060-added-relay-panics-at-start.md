Status: fixed

# 1060: An added relay panicked at its start

## Found by
The first run of `crates/cli/tests/season.rs`. `unit add` had been on main for 11 minutes, compiled but never run. No release had it.

## How it showed
`echelon node` on the folder that `unit add` made ended with "index out of bounds" in `Tree::append_code`.

## Cause
`write_key` chose the text form only for a key with an enrolment. A relay's has none, so it was written in binary, which drops the changes to the tree that the key carries.
The node then looked for its own name in the founding tree.

## Fix
Any key that carries an enrolment or a change to the tree is written as text. A search for other uses of the founding tree found that a device of an added crew opened its store
with a unit's settings, and that was mended too.

## Test
Four tests of `season.rs` start an added relay, and all four failed.
