Status: fixed

# 426: After an upgrade from 0.2.0, a radio ignored `ic`'s later reassignment

## Found by
A model testing from outside, on real processes.

## How it showed
Under 0.2.0 a team reassigned a radio to the crew that it was in, and `ic` later reassigned it while it was off. After the upgrade it stayed and asked its holder, and the roll call counted it as applied. So did a replacement.

## Cause
That release wrote no card for a move to the same crew. So the upgraded radio obeyed the first order afresh, and then had no age by which to weigh the second against it.

## Fix
Such an order is recorded as done with at the radio's first start, and in a replacement's enrolment. The second then moves it, as it would have under 0.2.0.
That release kept nothing that puts the two in order. If the second was the older and was held up across the upgrade, it wins, as it did there.

## What failed
Nothing else was tried.

## Cost
None measured.

## Test
`an_old_reassignment_that_moved_no_one_holds_up_no_later_one`, in `crates/cli/tests/upgrade.rs`, failed without the fix. `scripts/record_gathered.py` made its archive.
