Status: fixed

# 2801: A thief's revocation leaves a doubt after it is voided

## Found by
A model that tested the operator's tools, on real processes.

## How it showed
A stolen `ic` revoked an enrolled radio, and `post revoke` voided that. The radio worked again, but every node said `maybe_revoked` of it. The doubt advises a replacement, which ended the working radio and left the doubt on the new one.

## Cause
`take_back` rebuilds the indexes of the amendments from those that remain. It did not empty the list of revoked names first.

## Fix
It empties that list too. We read `insert` for any other index that it fills, and there is none.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`enrol::two_posts::a_thiefs_revocation_of_an_enrolled_radio_leaves_no_doubt_once_it_is_voided` failed without the fix.
