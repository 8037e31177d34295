Status: fixed

# 2112: The checker overlooks that a stolen relay goes on serving

## Found by
Swarm seeds 91002936 and 94000223, at `a63f5bab`.

## How it showed
In the first, a cut-off radio gave its crew's summary as 3 s old while the new relay had been paused for 22 s. In the second, a radio was off from before the theft, and 1.6 s after its start gave its orders as current without five that the new relay held.

## Cause
The checker. Neither radio could have heard of the theft, so each took the thief for its crew. The checker let a thief speak for a dead relay but not for a paused one, and took the new relay for the only one that a starting radio could meet.

## Fix
A thief counts as its unit while the new relay is paused, until every node has had a steady path to the post. A relay is no witness for a reader that may not know of its theft. Both seeds pass.

The cost is that a true fault of catching up goes unseen for that one pair of nodes, until the reader has had 60 s of a steady path to the post.

## What failed
We first meant to ask only whether the reader knew of the theft. But a unit between them that does not know can pass the thief's word on.

## Test
The checker's `a_thief_speaks_for_a_paused_relay_only_until_it_is_known` and `a_restarted_radio_may_catch_up_with_a_thief_only_until_it_must_know_of_the_theft`. Each reply is still wrong if the relay was only burnt, or once the theft must be known.
