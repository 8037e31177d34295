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
A row above the header is refused if any delimiter gives it three cells or more. It is still a title if it has a form's colons, or a space after each comma where the
header has none, unless it shares a cell with a later such row. A later row is a header if it names three tiers, or two in their own columns, or the devices' column.

## What failed
The first version looked at each row alone. A model that tested it from outside still lost rows with a blank unit, another delimiter or shifted columns. It also had a
device in a team named "Task Force" and the title `Ridge Fire, Placer County, August 1, 2026` refused.

Taking the rows above as devices was rejected on paper. Nothing proves that they have the header's columns, and a title would then invent a division.

## Cost
A title of three cells with neither colons nor spaces is now refused, with its row. No rule can tell it from a division of one device, so we took the safe side.

## Test
`no_list_above_the_header_is_taken_for_a_title_nor_a_header_for_a_device`, in `crates/incident/tests/roster.rs`.
