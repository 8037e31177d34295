Status: fixed

# 1830: A single resource's list of orders passed for its whole unit's

## Found by
The field check, on real processes.

## How it showed
A dozer worked directly for a division. Its list of orders lacked those that the division's teams gave to themselves, and was neither stale nor partial.

## Cause
The list is that of its hosted crew, which goes by the division's name. The list of maydays already said so.

## Fix
Both lists have `whole_on`, by one function.

## Test
The first test in `crates/cli/tests/season.rs` reads the list on a dozer. It was not run without the fix. The field check no longer finds it.
