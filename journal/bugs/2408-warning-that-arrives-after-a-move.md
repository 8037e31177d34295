Status: open

# 2408: A warning that reaches a team after a crew's move misses that crew

## Found by
A model testing from outside, on real processes. The build from before 2310's fix has it too.

## How it showed
A radio behind a ridge sent a warning to its team. A crew was then moved out of that team on paper, and the ridge healed. The crew never got the warning, no one was pending, and `say --wait` exited 0, in 2 of 2 runs.
The same tester found a smaller fault that came with 2310's fix, and has no test. If a moved crew's radio is replaced, the sender keeps it `pending` though its heir has the warning.

## Cause
By reading: messages are sent after a moved crew only when the tree changes, and this one came later.

## Fix
None yet. A message that may be from before the move should follow the crew when it arrives, as an evacuation does.

## Test
`open_a_warning_from_behind_a_ridge_follows_a_crew_that_was_moved_meanwhile`.
