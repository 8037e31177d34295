Status: fixed

# 2285: The question before an order left out silent retired radios

## Found by
A model testing from outside, in Chromium, with the case `question_leaves_out_silent_retirees`.

## How it showed
The question said that an evacuation went to 12 devices, all heard. The order was for 15, as three retired radios had not confirmed their retirement. The release had this too.

## Cause
For one unit the question counted by the summary, which has only those who serve. Only lists and areas asked the node whom the order would be for.

## Fix
The question for a unit asks for a preview too, and counts those whom the summary lacks as out of contact. The summary's figure shows until the preview comes, so nothing holds up an order.

## Cost
One preview from the page's own node every 2 s while the question is open. It was not measured on a large tree.

## Test
In the console's `chains.test.js`, "the question counts a retired radio that the order will wait for" failed without the fix.
