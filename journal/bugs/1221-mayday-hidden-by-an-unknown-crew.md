Status: fixed

# 1221: A mayday drops off a list when its caller joins a crew that the node doesn't know

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seeds 5090 and 7257.

## How it showed
A division listed a mayday, and then for up to 3 s did not.

## Cause
The caller's card had overtaken the addition of its new crew, which put it in no unit. [1005](1005-records-overtake-the-tree.md) holds such a card back, but not on a node that is catching up, nor for more than 10 s.

## Fix
Such a caller is listed wherever its last known crew is, and the list is `stale` until the addition has come.

## What failed
The first two tests restarted a division ten times, and passed without the fix, as the card and the addition came together. The test now sends the card alone.

## Test
`units::overtaking::a_mayday_stays_listed_while_its_callers_card_is_ahead_of_the_new_crew`.
