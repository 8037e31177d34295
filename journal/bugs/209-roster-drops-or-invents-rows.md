Status: fixed

# 209: `init` drops rows, invents a division, or makes a twin crew

## Found by
A model testing from outside. A second one found the twin crew.

## How it showed
- A ditto mark in one row's notes and an inch mark three rows down gave an incident with 3 of 6 devices, and exit 0.
- A second header with a trailing comma, or in capitals, became a division named "Division" with a device "Call Sign".
- A space before a quoted crew, or an invisible U+200E after it, made a second crew. An evacuation of the first then exited 0 with "1 of 1".

## Cause
Each check matched the one spelling that had been seen. A swallowed cell had to end at a cell's border, a repeated header had to be equal to the
letter, and only four invisible characters were dropped.

## Fix
- A row is refused if, without its quotation marks, two of its lines read as rows of this roster: each has the header's length, or two units that other rows name.
- Any row that names all four tiers is a header. It is passed over if its columns are the first header's, and refused if not.
- Quotation marks after a space are taken as quoting, and marks of direction are dropped. Joiners and variation selectors belong in some scripts, so they
  stay, but two units that differ only by them are refused as one unit spelled in two ways.

## What failed
- At first each cell's later lines were judged alone. A model that tested that from outside showed that it missed a swallowed row when the notes were not the last
  column, and refused a note with the line `A, B, C, D`.
- Refusing every cell with a line break would refuse the notes that spreadsheets really save.
- Dropping more characters in `name::tidy` would change the hashes in released directories. So the roster's reader drops them.

## Cost
A note is refused if one of its later lines happens to have exactly as many cells as the header. The error names the row.

## Test
`no_row_is_invented_or_set_apart_by_how_it_was_typed` and `a_refusal_names_the_row_and_the_cause`, in `crates/incident/tests/roster.rs`.
