Status: open

# 6322: A restart forgets that the alarm has failed

## Found by
A model testing from outside, on real processes.

## How it showed
A radio whose alarm failed yesterday has no fault after a night switched off, until the next alarm.

## Cause
The outcome of the last run is only in memory, and the check before the shift only looks for the program.

## Test
`open_a_run_that_has_failed_is_still_a_fault_after_a_restart`
