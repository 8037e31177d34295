Status: fixed

# 1742: A radio hides its team's maydays while it doesn't know its own crew

## Found by
Swarm seed 1582239, at `9f440dfe`.

## How it showed
A radio on an empty disk listed a team-mate's mayday, and then for 0.2 s listed only its own.

## Cause
Its own card had come ahead of the addition of the crew that the card names. It was then in no strike team, and the list fell back to the radio alone. [1221](1221-mayday-hidden-by-an-unknown-crew.md) is the same race for the caller's card.

## Fix
Until it knows its team, it lists every open mayday that it holds, and the list is `stale`. To list those of its last known team would hide the calls of its new crew-mates.

## Test
`units::overtaking::a_radio_lists_its_maydays_while_its_own_card_is_ahead_of_the_new_crew`, which failed without the fix.
