Status: open

# 424: Two replacements after an expiry turn `applied` into `pending`

## Found by
A model that tested the fixes from outside, on real processes, in two runs of two.

## How it showed
A radio confirmed an order, which then expired. Its call sign was replaced twice, and the roll call then had it as pending.

## Cause
By reading, `is_paid` in `views/roll_call.rs`. The build just before the fix of [421](421-second-replacement-confirms.md) was right, and `c31b381` was wrong too.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
None yet.
