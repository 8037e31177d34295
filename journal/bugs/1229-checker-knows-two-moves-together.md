Status: fixed

# 1229: The checker expects a crew's move and its new team's to be known together

## Found by
The swarm on a changing tree: seeds 11355 and 11381.

## How it showed
The deputy added a crew to a team that had saved a move behind a ridge, and had the crew's radios as `pending` on an evacuation of the old division. The checker called that wrong.

## Cause
No word of the team can have reached the deputy, and it must await a moved unit on both chains until then. The checker allowed for that only where a radio joins a moved crew.

## Fix
The same allowance now holds where a crew joins a moved team. It ends as that one does: 60 s after the reader has a path to the team, unless it has lost a disk.

## Test
`seeming::a_crew_that_joins_a_moved_team_may_count_in_its_old_division_only_until_the_move_is_known` has a history on each side of the edge.
