Status: fixed

# 2363: After an archive, a salvage made the record swallow new lines

## Found by
A model testing from outside, on real processes.

## How it showed
One damaged page held all the lines since an archive. After the salvage, the record had no new order, receipt or mayday, and no gap.

## Cause
The salvage numbered on from the lines that survived, and ignored the archive's row. The new lines then had numbers that count as archived.

## Fix
It numbers on from the archive too.

## Cost
None.

## Test
`a_record_that_has_lost_all_since_its_archive_has_the_lines_that_come_next` in `crates/sim/tests/salvage/`.
