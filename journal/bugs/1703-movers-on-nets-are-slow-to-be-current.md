Status: open

# 1703: On nets, a radio that moves to another division can take over a minute to be current

## Found by
The scenarios for [820](820-newcomer-waits-for-a-cancelled-orders-words.md).

## How it shows
In `2x2x3x5` on nets, with 10 orders a minute, four radios joined one crew of another division just before the load ended. On all of four seeds, one of them still gave stale replies after 60 quiet seconds.
In some runs it also lacked a standing notice, or had not confirmed a cancellation. With three movers in `2x1x3x5`, a mover was stale on one seed of twelve.

## Cause
It is not traced. In the run that was read, the radio's link to its new crew was up, and it had begun one comparison there with no stall.

## Fix
None.

## Test
`roll_calls::newcomers::open_radios_that_move_to_another_division_on_nets_are_current_in_a_minute`. The test of 820 first required this too, and failed on its first seed.
