Status: fixed

# 2205: A post's revocation undid the deputy's own revocation or retirement

## Found by
A model testing the operator's tools from outside, on real processes: the outside case `post_revoke_undoes_the_deputys_revocation`, and its twin for a retirement.

## How it showed
A thief replaced a radio, or retired a crew. The deputy then revoked that name, or retired that crew. After `post revoke`, the first radio or the crew was back.

## Cause
A post signed only what was not so already, and so leant on a deed that was then voided.

## Fix
A post signs unless its own relay has signed the same. A revocation names each earlier radio that only another relay has shut out.

## Cost
One more record when both posts end the same thing.

## Test
`enrol::two_posts::what_the_deputy_has_ended_stays_so_when_the_same_deed_of_a_thief_is_voided` failed without the fix.
