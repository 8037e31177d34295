Status: fixed

# 2453: A filter of time shows no gap for archived lines that a wrong clock had dated

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
`archive` dropped lines that a clock had dated years ahead. A read of those years was then empty, with no `archived` gap.

## Cause
The gap stood for all times up to that of the last old line. The fix of 2211 let an archive take lines of the future too, and left the gap as it was. A second archive could also move the gap's time back.

## Fix
One more row has the first and last times of the archived lines that lie beyond the gap's own time. The gap passes any filter that meets those. Each archive can only widen them.

## What failed
We weighed giving the gap the latest time of all. It would then have been dated years ahead, and shown for today.

## Cost
One row, and only after a wrong clock. Archives that were made before this fix have none.

## Test
`record::hindsight::the_gap_of_an_archive_is_shown_for_the_time_of_each_line_in_it` fails without the fix.
