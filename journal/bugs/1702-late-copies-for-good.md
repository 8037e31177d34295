Status: fixed

# 1702: `ic` called a team's roll calls partial for good after it had been away

## Found by
[The outside check](../outside-check-release.md), in 3 of 6 runs with changes to the tree. It was first listed under [1520](1520-roll-calls-after-moves.md).

## How it showed
A team moved to another division and back. `ic` had the team as `behind` in the roll calls of all its orders. The deputy and the division had them whole.

## Cause
While the team was away, its old division had a new session with `ic`, and offered it the answers of those who had left. It queued them in the archive's class, which was not among an answer's classes,
so no acknowledgment removed them. Once the team was back, the division took them for copies that had waited over 10 s, and said so in every advert.

## Fix
An answer may be in the archive's class. In tests, an outbox now refuses any key in a class that is not its own, so the whole suite and the swarm look for others.

## What failed
We first blamed the crew that the team had gained each time, which had no part in it. Then we blamed a dead link's last advert, but the records had that link up.
Over 240 simulated runs did not show it. It needs a changed answer, and a new session on the old division's uplink before that has dropped the team's orders.
The clue was that only `ic` was wrong, and for every order of one issuer.

## Cost
None.

## Test
`roll_calls::reshaped::a_division_does_not_call_the_roll_calls_of_a_team_that_has_come_back_late`, which failed without the fix.
