Status: fixed

# 2054: A post's revocation took an honest dozer out of its division

## Found by
A model testing from outside, on real processes: the outside case `stores/post_revoke_takes_an_honest_dozer_from_its_division`.

## How it showed
A stolen `ic` enrolled a radio directly under a division, and the deputy later enrolled a dozer there. After `post revoke`, the dozer was in no division, and missed an evacuation whose wait exited 0.

## Cause
The first enrolment added the hosted team and crew, and the second used them. The revocation voided those additions with the thief's other deeds.

## Fix
The addition of a hosted unit gives no one a key or a name. `deeds` marks it `harmless`, unless another change claims the same id, and `post revoke` keeps it unless `--void` names it.

## What failed
The first plan was for each post to sign such additions again before it relied on them. That misses a radio that a division reassigns there, or that moves itself, and a ruling that keeps an enrolment but voids the additions of the same second.

## Cost
A relay goes on running the empty hosted units that a thief added.

## Test
`stolen_post::an_honest_dozer_stays_in_its_division_though_the_thief_put_the_first_radio_there`, on real processes, failed without the fix. The case is right.
