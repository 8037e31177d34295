Status: fixed

# K8: The checker called right runs wrong

## Found by
The swarm; it is the journal's own.

## How it showed
Seeds 110128, 121412, 711754 and 713708 were wrong for a name that dropped out of a roll call. Seed 704333 had a device in a crew "where nothing had
put it".

## Cause
The first four were mended with the rule on stale names, in the [third review](../test-review.md#the-third-review). In 704333, two radios of one name
obeyed one reassignment, and no one could read the second's inbox before it was replaced in turn. The checker allows for an unread reassignment, but
not for one that an inbox has shown, and it counted the first radio's inbox.

## Fix
Only what the same radio has shown counts. The shrunk scenarios of all five seeds now pass, and 704333's failed just before this change. The checker's
blindness to that seed's last crew was mended apart, by the rule on where a replacement radio ends.

A third wrong seed of 120,001 to 140,000 was never traced, and was not looked for again.

## What failed
Counting only what the same disk has shown would excuse more than this cause needs, so it was not done.

## Cost
The checker allows one more crew for a replacement radio whose inbox was unreadable until its disk was lost. No one else has read this loosening yet.

## Test
`verdicts::a_second_radio_may_have_obeyed_unread_the_reassignment_that_the_first_had_shown`, in the checker's histories, failed without the fix. It
also requires a report if the inbox could be read.
