Status: fixed, as a doubt

# 289: `init` made a crew of a row that lacked a middle cell

## Found by
A model testing from outside. `5f514d1` has it too.

## How it showed
`Alpha,ST 1,Saw 2,handheld,` among rows of six cells made a crew `Saw 2` with a device `handheld`, and `init` exited 0. An order to the real crew would have left that person out.

## Cause
The fix of [270](270-roster-invents-units.md) doubted only rows that are too long. A short row is usual, as many programs leave out the last empty cells. A shifted row can be the very text of an honest crew of one.

## Fix
`init` says how it reads each row that could be either, and makes nothing until it is given `--confirm-rows` (`roster/doubts.rs`). It doubts two things.

- A row that is alone in its crew, with a kind that is empty or that no other row has. A `-` for its kind ends the doubt. So does anything in its last column, which a shifted row can't have.
- A unit named `0`, which is what a spreadsheet's lookup gives for an empty cell.

## What failed
The first fix refused such a row only if its device was named like another row's kind. A tester then showed one whose kind was its own. That rule is now a part of the doubt, and has gone.

Refusing a name that is used on two tiers was ruled out on paper, as honest rosters number their units alike.

## What is left
Without a `kind` column, a shifted row has no device and is refused, unless another column follows. If one does and the row has text in it, that text is read as a device, with no doubt. A shifted row is also missed if its next cell is a `-` or happens to be another row's kind, or if its device is named like a crew of its team.

## Cost
An honest roster with such a row needs the option once, or a `-` in that row.

## Test
`a_row_that_may_lack_a_middle_cell_is_doubted` in `crates/incident/tests/roster.rs`, and `a_row_that_may_be_a_slip_makes_nothing_until_it_is_confirmed` in `crates/cli/tests/setup.rs`. The first has the row of the open test that it replaces.

Two rosters were also saved again in 133 ways, as spreadsheets and people save them. None was misread, and each refusal named its cause. One ordinary form is refused: a capability
in scientific notation, such as `1.90E+02`. A spreadsheet has rounded that, so the refusal stays.
