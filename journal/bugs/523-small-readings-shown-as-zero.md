Status: fixed

# 523: A small reading is shown as 0

## Found by
A model testing from outside, on real processes. The command line's mean was found while fixing it.

## How it showed
A gas reading of 0.027, at a resolution of 0.001, was 0 in the console. `summary` gave 0.00 as the mean of 0.002 and 0.004.

## Cause
The console rounded every number to one decimal, and `summary` every mean to two.

## Fix
The console shows a reading in full. A mean has at least as many decimals as its lowest and highest.

## What failed
Nothing.

## Cost
None.

## Test
`readings.test.js` and `a_mean_is_as_fine_as_its_readings`, which failed before the fix.
