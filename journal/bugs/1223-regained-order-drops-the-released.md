Status: fixed

# 1223: An order that its issuer had lost drops those who are revoked or retired later

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seeds 5205 and 5295.

## How it showed
The deputy came back on an old disk, and got its evacuation back. `ic` then revoked a radio that was `pending`, and its name left the roll call.

## Cause
An issuer listed a radio that leaves the roster only on orders that its disk had kept, as it may get an old revocation after an order that came later.

## Fix
It also lists it once it has heard the posts, or if a retirement's age shows that it was made after the start. Either way the order is the older, even if it comes back only afterwards.

That left the case in which the issuer was dead as the other post released the radio, and came back with no disk. So the post that releases a radio now lists it on the other post's orders too.
`roll_calls::lasting::a_target_that_one_post_revokes_stays_on_the_order_of_the_other_which_has_lost_its_disk` failed without that.

## What failed
To put it under `maybe_left` in the other cases was weighed. But after a lost disk orders come before revocations, so every radio that was ever revoked would be named.

## Test
`units::overtaking::an_order_that_its_issuer_had_lost_keeps_those_who_are_retired_or_revoked_afterwards`.
