Status: fixed

# 2401: The first keys of an order could be lost

## Found by
A run of the browser tests on a busy machine, in which the deputy's test failed once in two runs.

## How it showed
The test pressed Evacuate, typed "South" and sent it. The radio never showed that word.

## Cause
A question was opened at the next frame. A key that came sooner made the page draw, but the dialog was still shut, so the key went to the button. A person could do the same on a page that is slow to draw. We did not see the text of the failed run, so the link between the two is by reading.

## Fix
A question, and the record's dialog, are drawn and opened within the press that asks for them.

## What failed
Making the test wait for the dialog would have hidden a fault of the page.

## Cost
One more drawing for each question.

## Test
"A question takes the keys from the moment that it is asked…" in `questions.test.js`, which failed without the fix.
