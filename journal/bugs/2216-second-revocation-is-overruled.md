Status: fixed

# 2216: A second revocation spared the other post's radio

## Found by
A model testing the operator's tools from outside, on real processes: the outside case `second_revoke_spares_the_other_posts_radio`.

## How it showed
`ic` revoked a name. While it was cut off, the deputy gave that name a new radio, which was lost too. `ic` revoked the name again, with no warning, and that radio went on getting orders.

## Cause
Within one start, a post signed the same record again. It counted as confirmed, and the new enrolment named it as overruled.

## Fix
With a deputy, each revocation is a record of its own. That makes the radio doubted. The post that enrolled a doubted radio then tells the other its age (`sync/enrolment_ages.rs`),
and the revoking post shuts it out if it is surely the earlier. So this and [2201](2201-old-revocation-kills-a-later-radio.md), which have the same records, each come out right.

## What failed
The first fix stopped at the doubt. But both posts know when they acted, so the two histories need not look the same. After a restart of either they still do, as no node trusts its wall clock.

## Cost
A message of about 10 B every 5 s between the posts while such a doubt lasts, and a record of about 70 B for each repeat of a revocation.

## Test
`enrol::two_posts::a_second_revocation_is_not_overruled_by_an_enrolment_that_knew_only_of_the_first` failed without the fix.
