Status: fixed

# A main file that was one block short stopped the node for good

## Found by
A model testing from outside, on real processes.

## How it showed
With the last 4 KiB cut off `node.sqlite`, each start ended with "disk I/O error; check that the disk has room".

## Cause
SQLite reads the last part of a long row past its cache, and reports a short or failed read there as an I/O error, not as a spoilt page. Only the latter led to a salvage.

## Fix
Those three codes count as damage, which goes through the same retries as any other. A salvage also reads a page that is cut off part way.

## What failed
Treating every I/O error as damage. A failed write says nothing of the data.

## Cost
None.

## Test
`a_main_file_that_ends_inside_a_long_row_is_salvaged` in `crates/store/tests/damage.rs`.
