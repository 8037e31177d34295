Status: fixed

# 2116: Replies stay `partial` for good after a link has flapped

## Found by
The checker's new rule that no roll call or list of orders is partial at the check. The pinned scenarios 4700 and 33338 had passed with this bug.

## How it showed
A crew and its radios named the units above as `behind`, with every link up. They still did after 300 quiet seconds.

## Cause
We logged both ends of the link in 4700. A fence holds one word that waits for its records, and takes no newer one meanwhile. `vouch` first offered the new word, which was ignored, and then released the old. Nothing made it offer again, so the crew held a word from before its link's last return.

## Fix
`vouch` releases what it can before it offers.

## What failed
We first guessed that the count of returns was lost with an empty word. The log showed that it had arrived.

## Test
`scenarios_that_once_failed_show_no_fault`, in which those two failed without the fix. Whether they still meet the race depends on the draw, so it has no certain test.
