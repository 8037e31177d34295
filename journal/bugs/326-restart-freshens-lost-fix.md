Status: fixed

# 326: A gateway's restart makes a lost fix look new

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
ATAK had lost its fix over a minute before. After a restart of the gateway, `ic` had that point as 2 s old.

## Cause
ATAK shows a lost fix only by a change in its reports, and the gateway kept the earlier one in memory alone.

## Fix
The memory has, for each handset, whether its receiver had a fix or where it lost it. That also covers a fix that is lost while the gateway is down.

## What failed
Keeping the whole history would write the file at every report.

## Cost
A write when a handset loses or regains its fix. A point placed by hand still counted as new once after a restart, which is 336.

## Test
`test_a_lost_fix_stays_lost` in `interop/test_tak_memory.py`.
