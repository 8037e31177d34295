Status: fixed

# 2763: A second GPS receiver's backlog passed for new

## Found by
A model testing `b305e18f` from outside, on real processes with gpsd.

## How it showed
A radio had two receivers. The second's line backed up by 20 s, and the first then lost its fix. Fixes of over 20 s had an age of 1.7 s.

## Cause
A poll was read only as far as the first receiver with a new fix, so the second's least lag was never learned.

## Fix
Every receiver's report is read at each poll.

## Test
`a_second_receivers_lag_is_known_by_the_time_that_the_first_loses_its_fix` in `crates/daemon/src/gps/reports.rs`.

The tester's case now stops in its set-up, as it expects the second receiver's point within 10 s. Those fixes are older than the first receiver's last, so the node keeps that one, with its true age. With 16 s more, the second's point comes with no age. Before the fix, it had an age of 1 s then.
