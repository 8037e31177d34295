Status: fixed

# 1390: A device never becomes ready beside a retired unit's history

## Found by
The pinned scenario `tree-2282`, after a change had drawn its losses afresh.

## How it showed
A device was still catching up at the check, in the pinned draw and in three of four others.

## Cause
It listed the addition of a crew whose team had been moved and retired. Its own crew went on lacking that in the comparison, though it was sent it each time.
Each push of a change to the tree has its section compared again, so the round never ended.

## Fix
A round begins a section again only for a change that it has not pushed before.

## What failed
Nothing else was tried. Why the two ends list that change differently was not traced.

## Cost
Each routine round still pushes that one change.

## Test
`tree-2282`. None of those five draws shows it now.

## A search for the rest
`units::former_issuers::nodes_at_rest_agree_on_the_history_of_a_team_that_has_gone_home` has a radio of each division miss an addition, a move or a retirement, in twelve ways.
In none does any node repair anything at rest. It was written after [2024](2024-leaver-of-a-retired-crew-misses-cancellations.md) and [2034](2034-teams-move-overtakes-its-crews.md), and not run before them.
So the lasting push is not reproduced, and its cause is still not traced.
