Status: fixed

# 1500: On a slow disk, a TAK gateway made its node's folder again during a restore

## Found by
Running the gateway's tests [with stalling syncs](../slow-disk-tests.md).

## How it showed
The node's folder was moved aside for a restore, and was there again 3 s later. A copy of the backup would have landed inside it.

## Cause
Only the gateway's first write may make that folder, and "first" meant that none had succeeded yet. The move made the slow first write fail, so the next one counted as first too.

## Fix
The gateway makes the folder only if there was none when it started.

## Test
`test_an_emergency_that_waits_through_a_restore_outlasts_the_gateways_next_restart`. It fails without the fix only when syncs stall, which it did in 5 such runs.
