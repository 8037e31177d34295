Status: fixed

# 2002: A moved team was on neither division's roll call

## Found by
A model that tested real processes from outside: the outside case `tree/moved_team_is_on_neither_roll_call`.

## How it showed
A team saved its move into a division that was cut off. Both divisions evacuated. The team got neither order, and both roll calls were whole and fresh.

## Cause
The unit's own word ended the old chain, whether or not the new one had heard of the move. The cut-off division dated its roll call by its crews alone, though a post can bring it more.

## Fix
The new parent gives its word on a move too, and the unit gives its own only after that. The age of a roll call counts the posts ([2003](2003-silent-posts-newcomer.md)).

## What failed
Swarm seed 440073, on a changing tree, then left a moved team cut off for good. With no spare links, and an old parent that was next in the new one's ring, the team took its old way for a new one, dropped it, and dialled it again without end.
That fault was older, and had been hidden as the team saved its move at once and was then given its new link. A standby now counts as a new way only where there are standbys
(`a_moved_team_with_no_standby_keeps_its_old_way_until_it_hears_its_new_parent`).

These were weighed, and not built.

| option | why not |
| --- | --- |
| The unit waits until its new parent is in reach | Reach lags a cut by 10 s or more, and the case moves the team within that time |
| A move counts as saved only with both words | Every move that an earlier release saved would be undone until its parent spoke, and for good if that had gone home |

## Cost
One more word crosses the incident for each move, and the move takes a round trip longer. A unit whose new parent is dead stays under both chains until that returns, or the unit is moved again.

A crew waits for its new team, and not for that team's division. If only that division's relay is cut off, its roll call lacks the crew, and is dated from before the move.

## Test
`roll_calls::on_the_ground::the_old_chain_keeps_a_unit_until_its_new_parent_has_the_move` failed without the fix.
