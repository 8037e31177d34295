Status: fixed

# 2450: A cleared mayday was listed again on one radio

## Found by
A model that tested real processes at `10142a9f`. It was seen once, in a storm with no faults.

## How it showed
A caller's crew was moved out of its team. Two seconds later the caller joined a crew in another division, which cleared the mayday. 160 s after that, one radio of the old team listed the mayday again, in a `stale` list.

## Cause
From the storm's history and from reading, it takes two things. The radio kept the mayday unlisted, and missed its clearing. Its compaction then dropped the caller's card, so the caller seemed to have been left behind by the moved crew.

A clearing went down a link whose peer had acknowledged the mayday, or towards a crew that the caller has visited (`may_hold_stray`). That rule looked for such a crew where it is now, and not in the teams that it has left.
So a radio of the old team missed the clearing if it had the mayday, but its acknowledgment had yet to arrive. Nor did it offer the mayday back, as it knew that its crew had it. We can't prove that this is what happened in the storm.

## Fix
[2385](2385-old-division-never-hears-of-a-caller.md) keeps the card. A clearing now also goes to each team and division that the caller's crews have ever been in, as far as the nodes on the way had the mayday open.

## What failed
This fix was once written and left out, as three directed tests passed without it. Replays of the storm did not show the bug, nor did a later 450 random histories of moves, restarts and a clearing.

They hid it in two ways. The mayday had long been acknowledged, and a restart only has it offered again. And the caller mostly had no card, for which a relay passes every clearing down. We then guessed at lost acknowledgments, and 48 more histories still passed, for want of a card.
With a caller that had moved once, and a move within 1 s of its call, 17 of 60 histories left the mayday on the old team's radios. One of those had no fault but the links' usual loss. With the fix, none of the 60 does.

## Cost
A clearing more on some links of the teams that a caller's crew has left.

## Test
`maydays::moved_crews::a_clearing_reaches_an_old_team_mate_that_has_yet_to_acknowledge_the_mayday` failed without the fix.
