Status: fixed

# 607: A second mayday with no text hid the first one's text

## Found by
A model testing from outside, in the console.

## How it showed
A crew-mate's phone showed only the age of the second call.

## Cause
The phone showed only each caller's newest call. A unit folded the earlier ones away.

## Fix
The phone shows the newest call and every earlier one that has words. A unit keeps the newest words outside the fold.

## What failed
Nothing else was tried.

## Cost
Not measured.

## Test
`lists.test.js`: "a second mayday with no words does not hide those of the first".
