Status: fixed

# 2081: "Send evacuation to 1" evacuated 13

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
A name that was typed under "Include other units" was in the order, and not in the question's heading or count.

## Cause
The field was read only as the order was sent, and Enter in it did nothing. The name was then added to the list for good, so a corrected one was refused again.

## Fix
One function, `address` in `unit/compose.js`, gives the heading, the count, the button and the order. It includes what is typed. The heading names the targets, and Enter includes the name. The preview is now asked for the order's real kind.

## What failed, or was set aside
Leaving a typed name out of the order would also make the two agree, but someone who was meant would then not be evacuated.

## Cost
One preview for each key pressed in that field. A half-typed name shows as refused.

## Test
In `crates/console/tests/questions.test.js`: "a name that is typed under the other units is counted before the order goes"; "a name that was refused can be corrected". Each failed on the released build.
