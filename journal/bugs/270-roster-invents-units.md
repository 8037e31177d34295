Status: fixed

# 270: `init` made units of a spreadsheet's errors, of a second spelling, and of a split name

## Found by
A model testing from outside.

## How it showed
`init` exited 0 in each case, and an order to the real unit would have left those people out.

- `#N/A` or `#REF!` became a unit.
- `S/T 2101` and `ST 2101` became two units, and so did `Crew 01` and `Crew 1`.
- An unquoted comma shifted a row's columns, if the row's last cell was empty.

## Cause
Only dittos and bare punctuation were doubted as names. Two spellings were compared without a short list of marks. A cell past the last column was refused only if it had text.

## Fix
- A unit or device is refused if it has the form of a formula or of its error, in any language. A unit is also refused if it is a word for a blank, such as `N/A` or `TBD`.
- Two spellings are compared without any punctuation, leading zeros or accents.
- A row with more cells than the header is refused. Where rows leave out their last empty cells the count shows nothing, so there a row is also refused if a name in it is split by a comma and a space.

## What failed
A tester broke the first version both ways. It took a split name if no other row was shorter. It refused a spaced row with an empty cell, a stray space after a tab, and the divisions `A`, `Å` and `Ä`.
Those are mended, and a letter by itself keeps its accent. A comma with no space after it, in a row that also leaves out its last cell, gives the very text of a row that has a note, and can't be seen.

## Cost
A file whose rows all end in one comma more than its header is now refused, and so is a unit with a name such as `#ALPHA`. So are two units whose names differ only in an accent, one named `NA` or `Blank`, and a stray space before a name in a file whose rows leave out cells. The error names the row.

## Test
`what_a_spreadsheet_writes_for_a_missing_value_names_nothing`, `punctuation_zeros_and_accents_make_no_second_unit` and `a_comma_in_a_name_shifts_no_column`, in `crates/incident/tests/roster.rs`.
