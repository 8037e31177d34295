Status: fixed

# 2090: The question of a list did not say how many were out of contact

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
The count went as soon as a second unit was included.

## Cause
A list's or an area's question goes by the preview, which says nothing of presence.

## Fix
The preview's names are looked up in the page's picture.

## Cost
None.

## Test
In `crates/console/tests/questions.test.js`: "the question of a list says how many are out of contact". It failed on the released build.
