Status: fixed

# 2089: A device's record did not say which order a line was of

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
After two orders and a cancellation, the standing evacuation read as cancelled.

## Cause
The table left out each line's `id`.

## Fix
A column has the kind, first words and id of the line's order or mayday. The words are gathered from all lines, as a receipt may come before its order's line.

## Cost
None.

## Test
In `crates/console/tests/cards.test.js`: "each line of a device's record names its order". It failed on the released build.
