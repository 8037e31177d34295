Status: open

# 6531: A roster passes its check, and then stops half way on every run

## Found by
Models that tested real processes at `32c7234d`.

## How it showed
The later rows are never applied, so a leader whom the file removes goes on giving orders. It takes either of these:

- The file moves someone to another division, and makes them a leader there.
- It needs more than a crew's 128 enrolments.

## Cause
From reading `crates/cli/src/verbs/muster`. The comparison does not try what the post will check. A reassignment is only an order, and the post refuses that leader until the radio has moved. `Muster::compare` does not count free ids.

## Fix
None yet.

## Test
`open_a_roster_that_passes_its_check_does_not_stop_half_way`, in `crates/cli/tests/season/open.rs`, has the first.
