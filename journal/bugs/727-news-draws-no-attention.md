Status: fixed

# 727: A unit's page drew no attention to grave news

## Found by
A model testing from outside, in the console.

## How it showed
An entrapment or CASEVAC, a notice from above, the cancellation of an evacuation from above, and an expiry with devices missing each changed only a list that might not be open.

## Cause
Only maydays and standing evacuations had a place outside the tabs.

## Fix
Each is named in the strip of news until it is opened, through reloads, and sounds. Lesser reports are named without a sound. Reports has a count of the unread, and keeps an unread grave one past its 200. An evacuation that expired with devices missing stays near the top of Orders. See [the layout](../console-layout.md).

## What failed
A banner for each was ruled out on paper, as that is how bug 723 came about.

## Cost
Nothing on the air or the disk. The browser keeps the keys of the last 2,000 items read.

## Test
`desk-view.test.js`: "an entrapment or a CASEVAC…", "a notice from above…", "an evacuation that expires…" and "more news than the strip has rows for…". All fail on `ab17874`.
