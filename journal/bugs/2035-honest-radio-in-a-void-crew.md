Status: partly fixed

# 2035: An honest radio was left in a crew that a revocation had voided

## Found by
Reading, for others of the kind of [2054](2054-revocation-takes-an-honest-dozers-place.md). It was then shown in the simulator.

## How it showed
A radio joined a crew that a stolen post had added. After `post revoke`, it was in no division. An evacuation of its division was current without it, and no node had a doubt.

## Cause
A named unit's addition gives out a key, so it must be voided. Nothing looked at who was left in it.

## Fix
Such radios have the doubt `needs_crew`. Until each is moved, the replies about any division or team are stale, on the posts and in its home division (`Replica::in_void_units`).

## What failed
A division does not follow the card of a radio whose home is elsewhere, and so could never end such a doubt. Its own orders can still be whole without that radio until command has moved it.

## Cost
One radio makes every division's roll call on a post stale, as nothing says any more where its crew was.

## Test
`enrol::two_posts::an_honest_radio_in_a_crew_that_the_thief_added_is_not_dropped_in_silence` failed without the fix.
`open_a_divisions_own_roll_call_minds_an_honest_radio_that_was_enrolled_in_the_thiefs_crew` shows what is left.
