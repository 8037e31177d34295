Status: fixed

# 250: `init` drops the rows above the header

## Found by
A model testing from outside. `5f514d1` has it too, and the fix of [209](209-roster-drops-or-invents-rows.md) missed it.

## How it showed
A sheet of 20 devices was sorted together with its header, so that ten rows came above it. `init` made an incident of the other ten, and exited 0.
So did two joined lists, if the first had semicolons or called its devices "Radio". If the second did, its header became a division.

## Cause
Up to 100 rows above the best header were taken for a title, whatever they held. A later header was known only if it named all four tiers.

## Fix
A row above the header is refused if it has a cell in each tier's column, or if it reads as a header with any delimiter. A row reads as a header if it names
three tiers, or two among four cells or more. A cell that ends in a colon is a form's label, so its row is still a title.

## What failed
Taking the rows above as devices was rejected on paper. Nothing proves that they have the header's columns, and a title would then invent a division.

## Cost
A title that fills all four tiers' columns and has no colon is now refused, with its row. No rule can tell it from a division of one device.

## Test
`no_list_above_the_header_is_taken_for_a_title_nor_a_header_for_a_device`, in `crates/incident/tests/roster.rs`.
