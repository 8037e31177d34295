Status: fixed

# 2064: Killed verbs left short archives, keys and empty folders

## Found by
A model testing from outside. The empty folder is the outside case `stores/killed_roster_run_blocks_the_next`.

## How it showed
A short archive had its final name. Hidden folders with keys stayed for good. An empty folder made each later run refuse the roster.

## Cause
Each was cleaned up only by code that a kill skips.

## Fix
An archive is written as `NAME.unfinished`, and renamed. A node's folder is drafted under one fixed name, under a lock, so the next verb removes what a killed one left. The check that a folder can be made uses a file with no name.

## Cost
Verbs that make folders in one place take turns. A draft stays until the next such verb.

## Test
Two tests in `crates/cli/tests/killed_verbs.rs` failed without the fix.
