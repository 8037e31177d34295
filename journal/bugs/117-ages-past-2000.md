Status: fixed

# Past 2,000 standing orders, a restarted node never learned the other ages

## Found by
A model testing from outside, on real processes.

## How it showed
A crew with 2,010 standing notices gave an evacuation with an expiry, was off for 100 s, and had two minutes with its team. It was then cut off, and showed the order as standing 70 s after its expiry.

## Cause
The answer to a question about a stream's ages had the first 2,000. "The rest go in a later round", said its comment, but every round took the same ones.

## Fix
The answer is one item for each block of 2,000 numbers that has an open command. A node that learns ages passes on the blocks in which it has.

## What failed
Sending only the ages that decide an expiry or a reassignment. There can be over 2,000 of those too.

## Cost
About three bytes for each further command. No format changed, as an item's first number was already counted from 0.

## Test
`long_items::a_restarted_issuer_learns_the_age_of_an_order_that_follows_thousands_that_stand`, which failed before the fix.
