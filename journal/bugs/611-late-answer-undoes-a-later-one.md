Status: fixed

# 611: The console's earlier Accepted beat its later Unable

## Found by
A model testing from outside, in the console.

## How it showed
A phone's connection stalled with Accepted in it. The page gave that up and sent Unable. Then the old bytes arrived, and command showed Accepted for good.

## Cause
The next answer went under a new key while the outcome of the last was unknown, so the node had nothing to order them by.

## Fix
The key of an unconfirmed answer is kept in the browser's storage, so it outlasts a reload. The next answer goes first under that key, which uses it up whichever arrives first,
and then under a new one. A late copy is then refused, or changes nothing.

## What failed
These were ruled out on paper. Repeating the old answer until it is confirmed would show command an answer that the person has taken back. Using only the old key would save nothing
if that key had been saved and another client had changed the answer since.

## Cost
One more write after an answer that was not confirmed.

## Test
`writes.test.js`: the three tests named "an answer that comes late does not undo a later one".
