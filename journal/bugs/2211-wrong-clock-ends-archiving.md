Status: fixed

# 2211: One start with a wrong clock ended all archiving

## Found by
A model testing from outside, on real processes: the outside case `one_wrong_clock_ends_archiving`.

## How it showed
A post ran for a moment with its clock years ahead. `archive` then dropped nothing, and gave a false reason.

## Cause
Only the start of the record can be dropped, and only what the file has. The first block had a line from the future, which no file would have for years.

## Fix
The verb also copies the lines that are dated over a day ahead, and says so with `from`. The node drops a block if each of its lines is in one of the two ranges.

## Cost
Such lines are in each archive until their block has been dropped.

## Test
`record::lines_of_a_clock_that_was_years_ahead_are_archived_with_those_around_them` shows the record stuck without `from`, and then freed. The case is right.
