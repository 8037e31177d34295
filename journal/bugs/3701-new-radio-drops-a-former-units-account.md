Status: fixed

# 3701: A change of radio voids a former unit's account, or its removal of one

## Found by
The swarm, with `--answers --routes --leaders`, in seed 370036. It was in no release.

## How it showed
A crew accounted for someone, who moved and then got a new radio. The account no longer counted. By the same rule a removal no longer counted, so the account that it had ended held again.

## Cause
A unit's right to account for someone was judged by the crews of the present radio alone.

## Fix
It is judged by those of every radio that the person has had.

## Test
`roll_calls safety::leavers::a_former_crews_account`.
