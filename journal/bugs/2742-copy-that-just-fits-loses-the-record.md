Status: fixed

# 2742: A salvage loses part of the record if a copy of the orders only just fits

## Found by
CI, where the test of [2590](2590-salvage-never-ends.md) failed once, with 1,012 KiB of room. It then passed 16 times.

## How it showed
After a salvage on a full disk, `ic` lacked lines of its record. Of 24 sweeps from 980 to 1,060 KiB, three failed, at 1,008 and 1,016 KiB. The orders alone fit from about 1,000.

## Cause
A move began from the largest copy that had fitted. We infer that one which only just fitted left no room for the move's first batch. We did not log that.

## Fix
A move always begins from the smallest copy. The orders then move too, and give back their room as they go. None of 48 sweeps failed.

## What failed
Nothing else was tried.

## Cost
The orders are moved in more cases, where they were copied. That was not timed.

## Test
`little_room::a_post_keeps_its_record_where_a_copy_of_its_orders_only_just_fits` is that sweep. Without the fix it fails only about one time in eight.
