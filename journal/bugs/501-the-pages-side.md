Status: fixed

# 501, 603, 604 and 610: the console's side

## Found by
A model testing from outside, in the console.

## How it showed
Pages said "No orders" or "No open maydays" from a partial view, called the newest orders "older" past 200, and let an order vanish that was cancelled but still obeyed.

## Cause
Each page guessed how far its node saw from the chain of command or a summary. The phone ignored `total`. Both showed only what the last reply listed.

## Fix
`doubt.js` alone words `stale`, `partial` and what a list leaves out. An all-clear of maydays names its unit, and maydays are read on past the first page.
`lapsed.js` remembers an order that leaves the list: a unit keeps its last count of those who may obey, and a phone strikes it out once the inbox has its cancellation.
That memory lasts only while the page is open, so a reload still meets the node's bound in bug 604. Bug 603 needed no change in the pages.

## What failed
Striking out every cancellation in the inbox was ruled out on paper: entries have no age, so a season of them would show.

## Cost
Up to 200 more orders in the memory of a page.

## Test
`lists.test.js`. In `claims.test.js`, the test that the silent may have a mayday now gives their number in the list of maydays, not in a summary, and asserts the same words.
