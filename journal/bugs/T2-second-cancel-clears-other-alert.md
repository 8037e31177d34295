Status: fixed

# T2: A cancel that is sent twice clears another alert's mayday

## Found by
A model testing from outside, as a lead from reading the code.

## How it showed
A cancel linked to its handset. The second time, it cleared a mayday whose alert had the handset's own uid.

## Cause
The cancel took the first of its uids that had an open mayday.

## Fix
It takes the first that the gateway has ever raised a mayday for.

## What failed
Ignoring links would break the apps that cancel by one.

## Cost
None.

## Test
`test_a_cancel_that_comes_twice_clears_no_other_alert` in `interop/test_tak_calls.py`.
