Status: fixed, as a doubt

# 940: A cut-off crew with a newcomer passed for empty

## Found by
Swarm seed 6000727.

## How it showed
A crew was behind a ridge. Its only device walked out, and another walked in. The strike team restarted, and 16 s later its roster had no members, was not stale, and had no doubt.
The newcomer was from another division, so nothing in that roster was absent either.

## Cause
The fix of [111](111-stale-for-good.md) lets a unit with no one in it count as heard, since its relays may have gone home. Lists of orders and maydays then name it under `partial`.
Rosters and summaries have no `partial`, so they gave the guess as a fact. The manual had that among its limits.

## Fix
A roster or summary has the doubt `maybe_manned` while a crew in it is empty by that roster, and is out of reach or has yet to catch up. The doubt names the crews.
A node speaks for the crews whose reach it follows: those below it, or those of its strike team.

## What failed
These were ruled out on paper.

- **Stay stale.** Take a second history, in which the crew's relay was packed up and the newcomer's battery died. The team gets the same packets in both, and an empty unit may keep no picture stale.
- **Wait a minute after a crew's last device has left,** as for a team. That would have hidden this seed, whose ridge ended 43 s after the move, and no longer one.
- **Doubt only the crews that this start has never heard.** That needs more state, and a node that has run all along lacks the newcomer just the same.

## What is left
Like every list, the doubt begins only when the node notices the ridge. A node now gives it for the other teams of its division too, by whether their crews are in reach (`roll_calls::lasting::a_team_doubts_another_teams_crew_that_is_empty_and_out_of_reach`, which failed before).
A dead relay whose devices all answer through other crews counts as heard, so a newcomer that hears only that relay has no doubt either. It shows as absent from its old crew.

## Cost
Nothing on the air, on the disk or in memory. A crew that has gone home is named by every roster above it for as long as it is in the tree, as it is by every list of orders.

## Test
`stale::a_picture_that_lacks_a_newcomer_to_an_emptied_and_cut_off_crew_names_that_crew`, and `scenarios/once-failed/6000727.toml`.

The checker now requires the doubt of every current roster that has had no word of an empty crew, whether or not anyone has joined it. In return a roster may lack a newcomer,
but only if it names that crew, lists no one in it, and has not had a steady path to it for the last 60 s.
