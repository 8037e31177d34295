Status: fixed

# 2035: An honest radio was left in a crew that a revocation had voided

## Found by
Reading, for others of the kind of [2054](2054-revocation-takes-an-honest-dozers-place.md). It was then shown in the simulator.

## How it showed
A radio joined a crew that a stolen post had added. After `post revoke`, it was in no division. An evacuation of its division was current without it, and no node had a doubt.

## Cause
A named unit's addition gives out a key, so it must be voided. Nothing looked at who was left in it.

## Fix
Such radios have the doubt `needs_crew`. Until each is moved, the replies about any division or team are stale (`Replica::in_void_units`).
A post puts their count in the incident's summary, so a division that has never heard of one is stale too. Until a summary comes that is later than the revocation, a node goes by every such radio that it holds.

## What failed
The first fix went by each node's own records. A division does not follow the card of a radio whose home is elsewhere, and so could never end such a doubt. It left those out, and its own orders were whole without them.

Two other ways were ruled out on paper. To send such radios' cards to everyone needs both ends of a link to agree on which units are void, but a team that has dropped the history of a crew that went home can't tell it from a void one.
To have the post sign each void unit's place again would keep the radio in its division. But the warrant can overtake that, and the post may never have seen the unit.

## Cost
One radio makes every division's and team's roll call stale, as nothing says any more where its crew was.

## Test
`enrol::two_posts::an_honest_radio_in_a_crew_that_the_thief_added_is_not_dropped_in_silence` failed without the fix.
`a_divisions_own_roll_call_minds_an_honest_radio_that_was_enrolled_in_the_thiefs_crew` failed without the count. It also empties the division, and requires the doubt to end.
