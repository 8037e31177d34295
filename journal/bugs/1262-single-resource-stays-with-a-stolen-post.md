Status: open

# 1262: A single resource stays with a stolen post

## Found by
The outside tests of `bc7168ee`, on real processes.

## How it showed
A dozer worked directly for `ic`, whose spare had a new address. 150 s after the revocation it lacked the new post's evacuation, and had taken a later order of the thief's, in three runs of three.
Also, `post deeds` listed two enrolments that were 0.15 s apart in the wrong order, so `--after` the later one voided the earlier.

## Cause
By reading: the units above that dozer run in the post's own process, so it has no other way to the news. The deputy dates an enrolment by its arrival, and two can overtake each other.

## Fix
None yet. Give such a device a new radio, and read the list of void deeds that `post revoke` prints.

## What failed
Nothing was tried.

## Cost
None, as nothing has changed.

## Test
None.
