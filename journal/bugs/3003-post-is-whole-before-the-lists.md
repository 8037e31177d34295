Status: fixed

# 3003: A post's roll call is whole before a returning issuer's lists arrive

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A cut-off `ic` evacuated a team, and the deputy moved its crew away. For about 0.1 s after the heal, the deputy's roll call was whole with no one pending.

## Cause
The deputy waited only until it had caught up with the issuer, and that did not wait for receipts. So it overtook the issuer's lists, which alone had the radios that had gone.

## Fix
There are two. A post now works out from the [departures](../departures.md) whom an evacuation follows. And a neighbour says that a node has caught up only after it has delivered the lists that it owes (`recovery/fence.rs`), which a notice needs too.

## Test
`the_deputy_awaits_a_moved_crew_from_the_moment_that_it_has_a_returning_posts_order` and `no_post_is_whole_before_it_has_the_list_of_a_returning_issuer`, in `roll_calls::departures`. Both failed before the fix.
