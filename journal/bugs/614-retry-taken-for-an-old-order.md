Status: fixed

# 614: The console takes a retried order for an old one, and sends nothing

## Found by
A model testing from outside, in the console. It came with the fix of 608.

## How it showed
With over 200 orders, a reassignment was tried as `ic` restarted. The second press opened the roll call of an old one that was the same, and issued nothing.

## Cause
`savedAlready` took an order of unknown age for new, unless the page had listed it, and the page lists only 200.

## Fix
An order of unknown age counts as new only if the page had a whole list at the first try, and it was not there. Otherwise the retry is sent with its key.
That is the safe guess, as at worst a node that has lost the key issues the order twice.

## Cost
None.

## Test
"an old order of unknown age that the page had no room for does not pass for a retry", in `writes.test.js`, which failed before the fix. On real processes
the first case now issues the reassignment.
