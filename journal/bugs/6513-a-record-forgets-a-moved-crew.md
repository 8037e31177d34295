Status: open

# 6513: A division's record drops from its filters a crew that went home from another division

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
An added crew calls mayday, is moved to another division and goes home. After the first division's next compaction, `record --unit` has none of that crew's lines, and no gap. Unfiltered lines and archives have a code in place of its name.

## Cause
From reading. `drop_history_of_tree` drops the addition and moves of a unit that was retired elsewhere, without asking whether it was ever here. The record reads names and membership from the live tree.

## Fix
None yet.

## Test
`open_bugs::records::open_a_divisions_record_keeps_the_lines_of_a_crew_that_went_home_from_another`, which passed without the move.
