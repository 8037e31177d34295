Status: fixed

# 2433: The map's overlay took a file in NAD 27

## Found by
A model testing the clients from outside, on real processes.

## How it showed
It was drawn as if it were in WGS 84.

## Cause
Only an order's area had the check of `crs`.

## Fix
The overlay uses the same check.

## Cost
None.

## Test
"a node refuses a map's file that it can't use, and says why" in `areas.test.js`.
