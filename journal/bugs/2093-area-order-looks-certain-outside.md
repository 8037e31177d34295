Status: fixed

# 2093: An area's evacuation looked certain 15 km outside it

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
A radio with no fix got the order with a doubt. A fix far outside removed the doubt.

## Cause
A bound radio stays bound, and `maybe_outside` ends with any fix.

## Fix
While an order to an area stands, the page reads the radio's own position. If that is over 100 m outside, the card says how far and how long ago. The card stays red, as the fix may be wrong or the holder may have just walked out.

## Cost
The page has 15 lines of geometry of its own, as it loads no libraries.

## Test
In `crates/console/tests/cards.test.js`: "an area's evacuation says so once a fix puts its holder outside". It failed on the released build.
