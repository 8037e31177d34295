Status: fixed

# 2402: Two enrolments at once gave a wrong key, or half a folder

## Found by
A model testing from outside, on real processes.

## How it showed
Of 120 enrolments into one place, run in pairs with different `--dir`, 62 made no folder. Another 17 exited 0 with the other's key or with files missing.

## Cause
Our fix of [2263](2263-locks-of-killed-verbs.md). The draft belongs to the place of the output, but its lock was a file of `--dir`.

## Fix
The lock is on the draft's own folder. A verb that gets it checks that the folder is still the one of that name, and empties it.

## What failed
This is the third lock. The parent folder may be held by a running node, and a file elsewhere is not shared by all who use the draft. A lock belongs on the thing that it guards.

## Cost
None.

## Test
`an_enrolment_leaves_alone_the_draft_of_one_that_is_under_way`, which failed without the fix.
