Status: fixed

# 2420: An answer or an `off shift` that had waited in the gateway overruled a later one

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A radio and its gateway rebooted behind a ridge, so a handset's ACCEPT and `off shift` waited for its certificate to be checked. The holder then saved UNABLE and `duty on` at the radio. Once contact returned, `ic` had accepted and off shift.

## Cause
[2223](2223-old-off-shift-overrules.md) checked only what came from the gateway's disk. The same wait happens with no restart: for the check, for a node that is down or busy, or behind an earlier word that waits.

## Fix
Whatever has waited, for any reason, is checked against the node. If the other answer stands, an ACCEPT is saved only if that answer's version is still the one that the gateway knew when the ACCEPT came. An UNABLE keeps its earlier rule, which leans the other way. An `off shift` is refused aloud. Words that queue behind one that waits now count as waiting too.

## What failed, or was set aside
To refuse every ACCEPT that has waited under an UNABLE would be simpler, but would refuse a plain change of mind during a node's restart. A shift has no version: `duty on` leaves no trace on a radio that is on shift, so the two histories look alike. An `on shift` that has waited is still saved, as the safe side, and an answer that has waited can still replace the reason of a later one with the same reply.

## Cost
The holder must repeat an `off shift` that has waited at all.

## Test
`test_words_that_wait_for_the_check_overrule_none_that_were_said_since_at_the_radio` in `test_tak_revocations` failed before. `test_tak_waiting_words` has the change of mind, which must go on passing.
