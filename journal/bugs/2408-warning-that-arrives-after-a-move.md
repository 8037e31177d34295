Status: fixed

# 2408: A warning that reaches a team after a crew's move misses that crew

## Found by
A model testing from outside, on real processes. The build from before 2310's fix has it too.

## How it showed
A radio behind a ridge sent a warning to its team. A crew was then moved out of that team on paper, and the ridge healed. The crew never got the warning, no one was pending, and `say --wait` exited 0, in 2 of 2 runs.
The same tester found a smaller fault that came with 2310's fix, and has no test. If a moved crew's radio is replaced, the sender keeps it `pending` though its heir has the warning.

## Cause
By reading: messages are sent after a moved crew only when the tree changes, and this one came later.

## Fix
A message has a second set beside its receipts: the crews and radios that it follows (`sync/memos/following.rs`). The team adds a crew when that leaves, or with its own receipt if the message comes later, unless the message is proved to be from after the move. The sender awaits that crew's word, which names the radios that lack the message.
The sender holds no cards of another division, so a post adds newcomers and heirs, and ends the wait for a radio that has been replaced or revoked.

## What failed
At first only the new set counted. `ic` then heard that a move was saved before the team had named the crew, and called the warning delivered meanwhile. The older tests passed, and `roll_calls::every_order` found it in 7 of 30 orders of one plot. A crew that had answered now counts until its team names it.

## Cost
One more set in each message's receipts on the wire, which is mostly empty. It was not measured. The tester's script has not been rerun on real processes.

## Test
`a_warning_from_behind_a_ridge_follows_a_crew_that_was_moved_meanwhile` failed without the fix. `roll_calls::every_order` has the other orders of events, and the replaced radio.
