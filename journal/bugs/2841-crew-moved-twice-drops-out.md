Status: fixed

# 2841: A crew that is moved on from a moved team drops out of a cut-off issuer's evacuation

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A cut-off `d1` evacuated a team. The deputy moved that team to `d2`, and `ic` moved its crew on twice. After the heal, the roll call of `d1` was whole for a second or two with the crew's radios as `left`, in 8 of 8 runs.
In one of those, the enrolled radios never got the order. One run after the fix of [2701](2701-no-one-weighs-a-gone-crews-newcomer.md) had the false roll call for 0.7 s, and every radio got the order.

## Cause
`sync/tree.rs` takes a change's movers from `placed_in`, which leaves out the crews that are moving out of that unit. A post that has no time for the departure then takes its own start for the latest that it can be.

## Fix
Each of the crew's [departures](../departures.md) is kept and names its radios, so no later move can drop them. A roll call that has the later move first keeps them `pending`, and is `partial`, until it has caught up with the posts.

## Test
`roll_calls::departures::a_crew_that_is_moved_on_from_a_moved_team_stays_pending`, which failed before the fix.
