Status: fixed

# 2400: A browser test marked all as read before the page had its orders

## Found by
CI, which failed on it. It had failed once before, under load, and was not traced then.

## How it showed
"More news than the strip has rows for…" waited two minutes for a button that said "2 more that are new".

## Cause
The test's fault, and not the console's. It first marks as read what earlier tests have left, and took the count of those present as the sign that the page had loaded. Orders come by a read of their own. When that read was the slower, the cancellations of earlier tests arrived after the marking, and the button rightly counted them too. The last of those cancellations could also still be on its way to the node.

## Fix
The test waits until the page has taken in a reply about orders and one about reports, and each test's clean-up waits for its cancellations to be confirmed. What it asserts is unchanged.

## What failed
Running it again, which passes nearly always. Delaying one path's replies showed it at once: with 700 ms on `/v1/tallies`, the button said "+5". With the fix, it passes under that delay.

## Cost
About two seconds for each marking.

## Test
The same one, in `desk-view.test.js`.
