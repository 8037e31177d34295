Status: open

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
None. Each would loosen a rule, and no second reader has checked this account.

## Test
None. The scenarios are beside this file, and each rests on one draw of the losses.
