Status: fixed

# 516: The console shows the callers on one radio as one

## Found by
A model testing from outside. The clearing was found while fixing it.

## How it showed
Two handsets called through one radio from 44 km apart. The console had one card and one point, which was the radio's if that was newer.
**Clear** on that card cleared both. So did **I no longer need help** on the radio's own page, which did not show whose calls they were.

## Cause
The page grouped calls by radio, and put the radio's position in place of the one that the list of maydays gave.

## Fix
Calls are grouped by radio and place, and are drawn only where the node's list has them. That list wakes when a caller moves, so the picture was never
of more use. Each group is cleared by itself, and both pages show the words of the calls that are to be cleared.

## What failed
A tester then found that two handsets with no fix shared a card, as they had the same place: none. Calls are now grouped by the gateway's tag for their alert too.

## Cost
A handset that is not followed and calls again from elsewhere has a second card. So does a handset's second kind of alert.

## Test
The first three of `callers.test.js`, which failed before the fix. So did "two handsets with no fix each have a card".
