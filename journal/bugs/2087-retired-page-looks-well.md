Status: fixed

# 2087: A retired team's pages looked as if all were well

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
During an evacuation of everyone they said "No standing orders" and "Path to command".

## Cause
The doubt `retired` was shown like any other, in amber and last.

## Fix
It is the first banner, in red. A retired or revoked node has no green badge, and its empty list of orders is not worded as an all-clear.

## Cost
None.

## Test
In `crates/console/tests/moves.test.js`: "the pages of a retired team say first that they get no orders". It failed on the released build.
