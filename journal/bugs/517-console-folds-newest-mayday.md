Status: fixed

# 517: The console folds a caller's newest mayday away as an earlier one

## Found by
A model testing from outside, on real processes.

## How it showed
A radio called "Twisted ankle", went behind a ridge, called "TRAPPED" and was restarted. Command's card showed the ankle, and "1 earlier call".

## Cause
The page sorted the node's list again by age, and took an unknown age for the oldest.

## Fix
The page keeps the node's order. If any of a caller's calls has no age, up to three different texts are unfolded, and the rest are "other calls".

## What failed
The node's order could be wrong, and three texts were too few. That is bug [347](347-earlier-starts-call-listed-as-newest.md).

## Cost
Such a card is up to two lines longer.

## Test
"a call of unknown age is not folded away as an earlier one" in `callers.test.js`, which failed before the fix.
