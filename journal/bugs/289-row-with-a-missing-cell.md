Status: partly fixed

# 289: `init` made a crew of a row that lacked a middle cell

## Found by
A model testing from outside. `5f514d1` has it too.

## How it showed
`Alpha,ST 1,Saw 2,handheld,` among rows of six cells made a crew `Saw 2` with a device `handheld`, and `init` exited 0. An order to the real crew would have left that person out.

## Cause
The fix of [270](270-roster-invents-units.md) doubted only rows that are too long. A short row is usual, as many programs leave out the last empty cells.

## Fix
A row is refused if it is alone in its crew, its device is named like another row's kind, and its own kind is one that no other row has (`roster/shifted.rs`).

## What is left
A tester showed such a row whose kind no other row has. It is the very text of an honest row with no kind.

## What failed
Refusing a name that is used on two tiers was ruled out on paper, as honest rosters number their units alike. A unit named `0`, which a lookup of a blank gives, is still taken for the same reason.
Without a `kind` column, such a row has no device and was refused already, unless another column follows. Its text is then that of an honest row.

## Cost
An honest crew of one, whose device is named like a kind, must state that kind. The error says so.

## Test
`a_row_that_lacks_a_middle_cell_makes_no_device_of_its_kind`, in `crates/incident/tests/roster.rs`, failed without the fix. `open_a_row_that_lacks_a_middle_cell_is_refused_though_its_kind_is_its_own` shows what is left.
