Status: fixed

# 4061: The checker sends a unit back before it has moved

## Found by
Two of 80 scenarios that were [aimed at lost moves](../lost-moves.md). One is [seed 760048](4061-760048.toml).

## How it showed
A cut-off post retired a division, and a team saved its move into that division 2 s later. The team's old division could not have heard of the retirement, and its evacuation was called wrong for leaving the team out.

## Cause
The checker takes the unit's return for a move, made by the retirement's call. That call came before the unit had saved the first move, so the return led from the old parent to the old parent, and bound the unit there throughout.

## Fix
The return is dated no earlier than the move that it undoes.

## Test
`a_unit_is_sent_back_only_once_it_has_moved`, in `open_seeds`, plays the scenario.
