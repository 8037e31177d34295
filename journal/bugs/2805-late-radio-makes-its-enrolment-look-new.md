Status: fixed

# 2805: An enrolment from a lost disk passes for new, and is voided unasked

## Found by
A model that tested the operator's tools, on real processes.

## How it showed
A cut-off `ic` enrolled a radio, and lost its disk. The radio started later, and brought its own enrolment. The deputy listed that as at most 14 s old, where it was 67 s. So `post revoke --after` voided an honest radio with no question.

## Cause
The deputy took the other post's watermark as the earliest time of anything that its relay had signed. But a start on an empty disk vouches for nothing that the lost one had.

## Fix
An enrolment names the start that made it. The watermark counts only if that is the start that the deputy hears now. Otherwise the deed has no greatest age, and `post revoke` asks.

## What failed
Nothing else was tried. A revocation names no start, but no radio brings its own.

## Cost
`post revoke` also asks about an enrolment that a post made just before it restarted.

## Test
`new_relays::voided_radios::an_enrolment_from_a_lost_disk_does_not_pass_for_new_when_its_radio_brings_it` failed without the fix.
