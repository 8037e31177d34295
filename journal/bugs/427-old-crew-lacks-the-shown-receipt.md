Status: fixed

# 427: A radio that had moved unsaved confirmed a cancellation without showing it

## Found by
A model, on real processes, while it reran the case of bug 263.

## How it showed
A radio with a full disk obeyed two reassignments, and the second was cancelled. After a restart it confirmed that, and its inbox had only the first. That was so in 1 of 2 runs on real processes, and in 8 of 60 seeds.

## Cause
The fix of [140](140-lost-entry-gets-no-cancellation.md) waits for one comparison, which brings word of what was shown unsaved. This radio compared with the crew on its disk, which had its card but no longer its receipts.

## Fix
When a neighbour brings its card back, it also waits for a comparison with that card's crew. If that crew is out of reach it waits 30 s, for its host to fetch the receipts. If they have not come by then, the case is that of 140.

## What failed
Nothing else was tried.

## Cost
After a start on an old disk, the cancellation of an order that the inbox lacks can be confirmed up to 30 s later.

## Test
`reassignments::unsaved::a_radio_that_has_moved_unsaved_gets_the_cancellation_of_that_order_after_a_restart` failed without the fix.
