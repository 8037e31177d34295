Status: fixed

# A replacement that started out of range obeyed an overruled reassignment

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
It was alone for 50 s. Once in range, it obeyed an order that the last radio's own move had overruled, though its crew knew of that move.

## Cause
An inherited reassignment waited for the last radio's card only until the node was ready. Since the fix of 111, an empty disk is ready after 45 s alone.

## Fix
It also waits until a neighbour has filled the disk.

## What failed
Nothing.

## Cost
Such an order waits for the roster's comparison. Not measured.

## Test
`last_word_roll_calls::a_replacement_that_was_ready_alone_obeys_no_overruled_reassignment`.
