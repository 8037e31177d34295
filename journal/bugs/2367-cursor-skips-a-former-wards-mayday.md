Status: fixed

# 2367: A division's reader never got the mayday of a dozer that came from `ic`

## Found by
A model testing from outside, on real processes.

## How it showed
A dozer that worked for `ic` called mayday, and was reassigned to a crew. That division then listed the mayday behind every reader's cursor, and its record had no line for it.

## Cause
Our fix of [2253](2253-witness-lists-a-wards-events.md) gave a witness's copy a place in the log, and decided at each read whether to show it.

## Fix
That is now decided as the event is saved, and one row keeps the spans of the log in which each ward's are hidden. When the radio joins the unit, each such event gets a second place at the end, and its lines in the record (`sync/former_wards.rs`).
A critical event that a unit has shown no longer vanishes when its radio becomes a ward.

## What failed
To leave the copies out of the log would have changed every place that counts unsaved events, so it was not built.

## Cost
A witness keeps about 40 B for each radio that has been a ward, by count. A disk of an unreleased build that had witnesses has no such spans, and so shows the copies that it held.

## Test
`units::hosted::a_division_s_reader_and_record_get_the_mayday_of_a_ward_that_joins_it`.
