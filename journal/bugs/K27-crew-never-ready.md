Status: fixed

# K27: A crew is never ready while newcomers keep coming

## Found by
The swarm; it is the journal's own (seed 41751).

## How it showed
A restarted crew stayed `catching_up`, and kept its strike team stale. Once radios kept their old crews for a while after a move (bug 101),
scenario 66224 was late in 17 runs of 20.

## Cause
A crew waited for every device that was comparing with it, and the next had come before the last was done.

## Fix
A device that is known to have moved more than 15 s after the crew's start is not waited for. It is no different from one that comes just after
the crew is ready: its maydays go up at once. Every device that was there, or whose move can't be dated, is still waited for.

Any unit had the same fault with its neighbours' detours. In 33312 a division that had heard every unit stayed `catching_up` for 100 s more, as one
stranger after another turned to it. It now waits only for its children, and for those that came in its first 15 s. Whether its picture is current does not rest on this wait.

## What failed
A limit on the whole wait was rejected, as it would also give up on a member that holds what the crew has lost.

## Cost
A crew may answer a few seconds before it has what such a newcomer brings.

## Test
`catching_up::a_crew_becomes_ready_though_newcomers_never_stop`, and
`catching_up::a_unit_does_not_wait_for_a_neighbour_that_turns_to_it_long_after_its_start`.
