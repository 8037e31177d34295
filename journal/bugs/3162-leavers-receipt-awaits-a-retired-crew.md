Status: fixed

# 3162: A message's receipt goes stale on a sender that has left the team

## Found by
A model that looked for ways in which a message could stay pending, for [2313](2313-two-untraced-seeds.md).

## How it showed
A radio warned its team, and joined another team of the division. A crew of the first team was then retired, and went home. The sender's receipt named that crew as `out_of_reach` from then on. Every radio had the message, and `ic` said so.

## Cause
A device was told who has saved a retirement only for the radios that it could warn from where it was (`Surroundings::share_of`). So it took that crew to be still on the ground.

## Fix
It is told that for its whole division, and for the radios that have left that with their crews. That is as far as it gives receipts.

## Cost
Word of who has saved a retirement now crosses the link of each device in the division, as the retirement itself always did. It was not measured.

## Test
`messages::moved_crews::a_sender_that_has_left_the_team_awaits_no_crew_that_has_gone_home` failed without the fix.
