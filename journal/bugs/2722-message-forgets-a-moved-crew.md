Status: fixed

# 2722: A team's warning was "received by everyone" while a moved crew lacked it

## Found by
A model that tested real processes at `b305e18f`, in two ways.

## How it showed
A team's relay took a warning behind a ridge, and another of its crews was then moved out. The relay burnt and was replaced. The crew never got the warning, and no one was pending, in 3 of 3 runs.

If no node stopped, but the sender heard of the move 2 s before its team's relay, `say --wait` exited 0 before that crew had the warning.

## Cause
Only the team's relay named the crews that a message follows, as it heard of a move or gave its receipt. A new disk got the move first, and then the message with the old relay's receipt, so it did neither.
Nothing told the sender that the team's receipt was older than a move.

## Fix
Each crew that has left the team is either followed or *spared*, and the receipts say which. Until then the message is `partial`, for want of the team. At every tick the team rules on any crew that is neither, and so does a post that can't reach the team.

## What failed
Nothing else was tried.

## Cost
By count, 2 B more in each message's receipts on the wire, and the spared crews if there are any.

## Test
`messages::moved_crews::it_follows_a_crew_past_the_loss_of_its_teams_disk` failed without the fix. `a_sender_that_hears_of_a_move_before_its_team_does_goes_on_waiting` has the second way, but was not seen to fail. Both of the tester's scripts now pass on real processes.
