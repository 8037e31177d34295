Status: fixed

# 237: After the upgrade from 0.2.0, a repeated enrolment put a revoked key back

## Found by
A model testing from outside, on real processes.

## How it showed
A radio was enrolled with `--key` under 0.2.0, and replaced after the upgrade. A repeat of the first command moved the live folder aside, and put the dead key in its place.

## Cause
That release kept the key itself in the saved reply. The fix of 210 gave such a reply back without asking whether its radio had been retired.

## Fix
The key has its enrolment in it, so both kinds of reply now pass the same check (`with_secret` in `writer/enrol.rs`).

## What failed
Nothing.

## Cost
None.

## Test
`a_repeated_enrolment_of_an_earlier_release_gives_out_no_key_that_has_died_since`, in `crates/cli/tests/upgrade.rs`.
