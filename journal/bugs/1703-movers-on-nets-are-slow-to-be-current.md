Status: fixed

# 1703: On nets, a radio that moves to another division can take over a minute to be current

## Found by
The scenarios for [820](820-newcomer-waits-for-a-cancelled-orders-words.md).

## How it showed
In `2x2x3x5` on nets, with 10 orders a minute, four radios joined one crew of another division just before the load ended. On all of four seeds, one of them still gave stale replies after 60 quiet seconds.
In some runs it also lacked a standing notice, or had not confirmed a cancellation. With three movers in `2x1x3x5`, a mover was stale on one seed of twelve.

## Cause
A mover hands its old division's orders to its new crew, as they may be the only copies. It queued them as soon as it had the crew's records, in the same class as the few receipts and cancellations that it had to push to be level, and ahead of most.
In the run that was logged, it had its new orders after 25 s, and was level 30 s later. The three movers sent 18 kB of old orders meanwhile. We had first blamed the comparison itself.

## Fix
On a net, a device offers those orders only once it is level. Its word to the crew still waits for them.

No mover is now stale on any of 40 seeds. But four of them still break `converged` at the check. In the two that were read, a reply was `partial`, and in the one that was traced, a radio that had not moved had lost a run of turns.

## Cost
The old orders reach the new crew a turn or two later. Each mover still sends its own copies.

## Test
`roll_calls::newcomers::radios_that_move_to_another_division_on_nets_are_current_in_a_minute`. Just before this fix, three of its first six seeds failed.

Three of those seeds are late again: see [3360](3360-last-mover-on-a-net-is-late.md).
