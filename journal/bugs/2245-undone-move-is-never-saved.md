Status: fixed

# 2245: A radio that missed an undone move was awaited, and never shown the evacuation

## Found by
A model that tested real processes from outside.

## How it showed
A team was moved back to its old division, and away again seconds later, while one radio faded. After 115 s that radio was present and `pending` with an empty inbox, and its crew had not saved the move.

## Cause
Each node works out for itself which units it has outgrown, from the changes that it happened to see. The radio refused the order, and its crew waited for its receipt.

## Fix
A crew that waits for a radio puts it on `CARRIED_OFF` ([2004](2004-paper-move-drops-an-unheard-radio.md)), and that overrules what the radio has outgrown.

That turn never comes while the team's own relay is dead. So a node that has missed a move of its unit now takes nothing for outgrown. Each move names those before it, so the node can tell.

Reading showed a second fault. An order of another chain that waited for an earlier one never ran out of patience, as only the radio's own chain was timed. One list of issuers now serves both. That has no test.

## What failed
The crew could stop waiting altogether, now that the order follows. That was not built, as its word might then overtake the name of a newcomer.

## Cost
A few bytes for each radio that lacks such an order when its crew's turn comes. A radio that has missed a move can take an evacuation of a division that it had left, if the post still has its unit under that one.

## Test
`roll_calls::on_the_ground::a_radio_that_missed_a_move_that_was_undone_gets_the_evacuation_that_awaits_it` failed without the fix.
So did `a_radio_that_missed_an_undone_move_gets_its_evacuation_though_its_team_saves_nothing`.
