Status: fixed

# T1: A report dated in the future blocks a handset's positions

## Found by
A model testing from outside, as a lead from reading the code.

## How it showed
It was not run on real processes. A unit test shows the next fix judged old.

## Cause
A `start` in the future became the date that every later fix had to pass.

## Fix
A `start` counts as no later than its event's `time`.

## What failed
Refusing the report would lose a good fix.

## Cost
None.

## Test
`a_backlog_is_old_however_it_trickles_and_a_date_in_the_future_blocks_nothing` in `crates/tak`.
