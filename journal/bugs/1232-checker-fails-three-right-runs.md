Status: fixed

# 1232: The checker calls three runs wrong in which the nodes seem to be right

## Found by
The swarm with all five kinds of change, in about 240 seeds from 13001. The run was stopped early.

## How it showed

| seed | the checker said | the history shows |
| --- | --- | --- |
| 13132 | a cancellation did not await a radio that had been in doubt | The radio had left the crew 49 s before the order. A new relay had it under `maybe_left` until it had proof of that |
| 13001 | a name in doubt dropped out | The same, but the radio had joined the team again 0.2 s before the read. It was `pending` 2 s later |
| 13180 | a team lacked a crew's critical events | The crew was moved and then retired, and never saved the move. Its new team, its division and `ic` had the event that was looked up |

## Cause
`judge/roll_call/cancelled.rs` holds a name in doubt to stay even if it was never a target, which `standing.rs` does not. `was_target` there counts a return that the issuer can't have heard of.
`judge/critical.rs` allows for the chains of saved moves alone.

## Fix
A second reader, a model, played the seeds again. In 13132 and 13180 the nodes are right. 13001 no longer draws its fault, so it was judged from the account above and the rule's text.

| seed | the rule now |
| --- | --- |
| 13132 | A cancellation need not await one that was only ever in doubt, if it had left over 20 s before the issue and has not come back. The client had stopped reading, so it did not see the doubt end |
| 13001 | A stay that began after the first read with the doubt keeps the name only once the issuer must have heard of it |
| 13180 | The critical events of a retired unit may also end up along a move that it was never seen to save |

## What failed
At first the rule for 13132 excused anyone who had left before the issue. `no_one_gets_out_of_a_cancellation_by_way_of_a_doubt` failed, as its radio left only 5 s before. The test was kept, and the rule narrowed.

## Test
`a_doubt_can_have_ended_before_a_cancellation_only_if_the_device_had_left_long_before` has both sides of the first edge. The other two rules have no history of their own. The three scenarios beside this file pass.
