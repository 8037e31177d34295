Status: fixed

# 605: A write was lost with no message, and a late success closed another dialog

## Found by
A model testing from outside, in the console.

## How it showed
With the node stopped, Escape was pressed twice during "Saving…". The dialog went, and the failure was never shown. If the node woke, the dialog of the next order closed.

## Cause
A browser lets a page refuse only one Escape in a row. A success closed whichever dialog was open.

## Fix
While a write is out the dialog has `closedby="none"`, is shown again if the browser closes it anyway, and can't be replaced by another question.

## What failed
Swallowing the key alone was ruled out on paper, as it would miss the Back gesture of a phone.

## Cost
The page is held for up to 10 s while its node does not answer.

## Test
`writes.test.js`: "nothing closes a question while its write is out, so that its loss is told".
