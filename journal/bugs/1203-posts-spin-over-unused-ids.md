Status: fixed

# 1203: Both posts stopped answering after one of them gave an early order

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` started on an empty disk and gave an order at once. Within 5 s both it and the deputy used a whole core, answered no call, and lost their links. That happened in three runs of three.

## Cause
The [early roll call](../muster.md) looked up a card for each id that the two ends of a link share. Between the posts that is every id that any later unit could use. The simulator's clock stands still while a node computes, so it saw nothing.

## Fix
It walks the cards that there are.

## Test
The outside tester's script, run by hand. No test in the tree would fail, as none measures time.
