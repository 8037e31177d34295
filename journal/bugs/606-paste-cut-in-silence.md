Status: fixed

# 606: A long paste was cut in silence

## Found by
A model testing from outside, in the console.

## How it showed
"do NOT go north" was sent as "do N".

## Cause
`maxlength` drops the end of a paste and says nothing. The reason for clearing a mayday had the same fault at 200 characters.

## Fix
No field has a `maxlength`. The node refuses a text that is too long, and the dialog shows why and keeps the text.

## What failed
A check in the page was ruled out on paper: it would repeat the node's limits, which are in bytes and differ for a clearing.

## Cost
The writer learns of the limit only on sending. That goes for a mayday of over 1,000 bytes too.

## Test
`writes.test.js`: "a paste that is too long is kept whole and refused, and nothing is sent", for an order, a clearing and a mayday.
