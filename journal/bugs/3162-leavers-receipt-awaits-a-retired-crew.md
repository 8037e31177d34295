Status: open

# 3162: A message's receipt goes stale on a sender that has left the team

## Found by
A model that looked for ways in which a message could stay pending, for [2313](2313-two-untraced-seeds.md).

## How it showed
A radio warned its team, and joined another team of the division. A crew of the first team was then retired, and went home. The sender's receipt named that crew as `out_of_reach` from then on. Every radio had the message, and `ic` said so.

## Cause
A device is told who has saved a retirement only for the radios that it can warn now (`Surroundings::share_of`). So it takes that crew to be still on the ground.

## Fix
None has been tried. To tell every device of the division would end it, and would cost air on each of their links at each retirement.

## Test
`messages::moved_crews::open_3162_a_sender_that_has_left_the_team_awaits_no_crew_that_has_gone_home` is expected to fail.
