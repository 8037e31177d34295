Status: fixed

# 217: `init` refuses a roster with ICS's own column titles

## Found by
A model testing from outside.

## How it showed
A list headed `Division/Group`, `Strike Team/Task Force`, `Resource Name` and `Radio Call Sign` was refused as naming no columns.

## Cause
Each tier had one other title.

## Fix
Each has ICS's titles too.

## What failed
Matching any title that contains the word was rejected: `Crew Boss` and `Strike Team Leader` are columns of people.

## Cost
None.

## Test
`no_row_is_invented_or_set_apart_by_how_it_was_typed`, in `crates/incident/tests/roster.rs`.
