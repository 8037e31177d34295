Status: fixed

# 2006: A restart of the issuer erased `left_behind`

## Found by
A model that tested real processes from outside: the outside case `rests/restart_forgets_left_behind`.

## How it showed
A reassignment missed a newcomer, and `ic` said so until it restarted. `--wait` then exited with 0.

## Cause
The doubt of bug 1361 was worked out at each read, from the time of the move, which no disk keeps. It was never given if a relay on the way had restarted, as the move then had no exact time.

## Fix
The device goes on a rung, `LEFT_BEHIND`, as soon as a node has both the card and the order. That is saved and replicated, so every node with the roll call names the same people. An issuer that has kept the order also lists a newcomer whose move has no exact time.

## What failed
The first fix missed a radio that the other post had enrolled, as a model that tested it from outside found. An enrolment has no date. The issuer now lists each that reaches it after the order,
and a post that had the order as it enrolled the radio rules that out. Reading then showed the same for a crew that a post had moved into the target, which has the same fix. Each has a test that failed first.

## Cost
One who joined after the order is named too, if a restart on the way lost the time of the move. The doubt's text says "may".

## Test
`roll_calls::lasting::a_newcomer_whom_a_reassignment_left_behind_is_named_whoever_restarts` failed without the fix.
