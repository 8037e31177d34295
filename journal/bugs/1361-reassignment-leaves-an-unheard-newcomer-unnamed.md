Status: fixed

# 1361: A reassignment left a newcomer behind, and no one was told

## Found by
A test from outside, on real processes.

## How it showed
A device joined a crew while `ic` was off. `ic` started, and at once reassigned that crew. Its roll call said that two of two had obeyed, and `--wait` succeeded. The third stayed alone in the old crew.

## Cause
A reassignment moves those whom its issuer lists, and a node gives orders at once, before it has caught up. Both are promised. Nothing said when the list had been out of date. A cut has the same effect as a restart.

## Fix
The issuer and the units above it name such a device in the doubt `left_behind`, for as long as the order stands and the device is in its target. `--wait` then fails.

## What failed
To refuse a reassignment until the node is ready was weighed. It would break promise 13, and do nothing about a cut.

## Cost
The time of a move is in memory alone, so the doubt can be lost at the next restart.

## Test
`roll_calls::new_orders::a_reassignment_names_a_newcomer_of_whom_its_issuer_had_yet_to_hear`. One who joins after the order is not named.
