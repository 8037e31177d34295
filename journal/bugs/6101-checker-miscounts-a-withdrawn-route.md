Status: fixed

# 6101: The checker takes the lists of a withdrawn route for a miscount

## Found by
Seed 3 of the swarm with `--audiences --extras --routes --answers --leaders`, once that drew rival routes with a cancellation.

## How it showed
"had 0 safe, 0 accounted for and 9 not safe of 9". A post that was catching up had a route's cancellation, but not the rival that was to go on.
It listed the route as standing, with `route_withdrawn`, and a radio as both `applied` and `pending`, as for a cancellation. No one was shown as safe.

## Cause
Two judges each had a rule for when a route may have the lists of a cancellation. That of roll calls covered rivals, and that of safety only replaced orders.

## Fix
Both use `Order::may_list_as_cancelled`. The three lists must still add up to the targets.

## Cost
None.

## Test
`a_route_that_is_withdrawn_for_a_rival_may_have_the_lists_of_a_cancellation` in `crates/checker/tests/histories/good_news.rs`.
