Status: fixed

# 2430: A mayday that had left with its caller was never cleared in TAK or the console

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A caller was reassigned, and the mayday was cleared. The former mate's node came to hold the clearing, but the alert stayed on the map, and the phone said that no clearing had come.

## Cause
Both asked the node once, when the mayday left the list.

## Fix
Both go on asking of each that is not known to be cleared: the gateway every 5 s, apart from the task that sends alerts, and the console of one a second.

## What failed, or was set aside
A node that never gets the clearing can't tell, so its alert stays, with the word that it may still be open.

## Cost
Those reads.

## Test
`FormerMateTest` in `test_tak_former_units`, and the new end of "a mayday that leaves the list is said to be cleared, or not to be" in `cards.test.js`, failed before.
