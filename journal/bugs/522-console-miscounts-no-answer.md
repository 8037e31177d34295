Status: fixed

# 522: A reassignment's "No answer" count is too low

## Found by
A model testing from outside, on real processes.

## How it showed
A radio that had not moved answered `unable`. The console said that one radio had not answered, where two had not.

## Cause
The page took all answers from the count of `applied`. A reassignment counts only those who have moved as applied, but anyone's answer.

## Fix
For a reassignment the page reads the names, and counts those.

## What failed
Nothing.

## Cost
A second read for each update of an open reassignment, with up to 2,500 names.

## Test
"an answer from a radio that has not moved does not lower the count of those with no answer" in `orders.test.js`, which failed before the fix.
