Status: fixed

# 2271: A silent caller keeps its whole crew under the old division

## Found by
A model that tested the fix of [1748](1748-checker-and-a-callers-former-crew.md) on real processes.

## How it showed
A caller's radio died, and its crew was moved. The move was never saved, so the old division's later evacuations were applied on the crew's radios. And a caller who left while the move waited for the new parent was still dropped.

## Cause
The first fix of 1748 had the crew hold back its word until each caller had answered since it heard of the move. We knew the first effect and took it for the safe side, but an evacuation by another division's route is not safe.

## Fix
The crew gives its word at once, and says in it whom it has taken along. That set only grows, so it needs no new record. Only an answer that follows the word adds a caller.

## What failed
We weighed naming the silent callers instead. A set that only grows could then never say that one has been heard.

## Cost
The word crosses once more for each caller.

## Test
Two tests in `maydays::moved_crews`. They were written with the fix. The tester's two cases failed before it, and pass now.
