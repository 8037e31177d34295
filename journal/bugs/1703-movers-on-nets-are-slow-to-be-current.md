Status: open

# 1703: On nets, a radio that moves to another division can take over a minute to be current

## Found by
The scenarios for [820](820-newcomer-waits-for-a-cancelled-orders-words.md).

## How it shows
In `2x2x3x5` on nets, with 10 orders a minute, four radios joined one crew of another division just before the load ended. On all of four seeds, one of them still gave stale replies after 60 quiet seconds.
In some runs it also lacked a standing notice, or had not confirmed a cancellation. With three movers in `2x1x3x5`, a mover was stale on one seed of twelve.

## Cause
A mover's receipts make its old division's orders part of the comparison, and its new crew lacks them. So it pushes each one whole before it is level. In the run that was logged, it had its new orders after 28 s.
It then spent 30 s on about 40 old ones, and the three movers sent 17 kB of them.

## Fix
[The mends for arrivals](../net-joins.md) make `2x1x3x5` pass on eight seeds of eight. `2x2x3x5` still fails six of eight. Those pushes could be left out once the crew has the header from anyone, which was not tried.

## Test
`roll_calls::newcomers::open_radios_that_move_to_another_division_on_nets_are_current_in_a_minute`. The test of 820 first required this too, and failed on its first seed.
