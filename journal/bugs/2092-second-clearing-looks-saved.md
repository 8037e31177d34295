Status: fixed

# 2092: The second clearing of a mayday looked saved

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
Its question closed, and its words were dropped.

## Cause
The page took the node's `conflict` for success.

## Fix
If words were given and none of the clearings was saved, the question stays open, names who cleared it, and says that the words were not saved.

## Cost
None.

## Test
In `crates/console/tests/questions.test.js`: "whoever clears a mayday second is told that their words were not saved". It failed on the released build.
