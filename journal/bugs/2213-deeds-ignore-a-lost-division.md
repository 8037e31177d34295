Status: fixed

# 2213: `post revoke` voided honest deeds that a division out of reach held

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
An honest revocation and an enrolment were voided unseen, with no `--stale`.

## Cause
The list was stale only for units unheard since the post's start.

## Fix
It is also stale while any serving relay right below the posts is out of reach. Nothing leaves a post but through one of those.

## Cost
A burnt division must be replaced or retired first, or the verb needs `--stale`. A division that has only just returned may still be sending its deeds.

## Test
`a_list_of_deeds_is_stale_while_a_division_that_may_hold_more_is_out_of_reach`. Its first form failed without the fix, but also left the deputy cut off by mistake.
