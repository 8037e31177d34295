Status: fixed

# 4150: An emptied node of another division does not list a crew that serves under a retired team

## Found by
[The final check](../final-check.md), on real processes with emulated radios.

## How it showed
With `--shape 2x1x1x1 --deputy`:

1. `ic` adds a team under `d1`.
2. Cut `ic2` off, and have it add a crew under that team. Meanwhile `ic` retires the team as `gone`.
3. Heal. Every node lists the crew, and the posts have the doubt `needs_parent`.
4. Start `d2`, or one of its radios, on an empty disk.

70 s later that node's `GET /v1/units` lacked the crew. In longer histories it still did after three minutes, and the reply was not `stale`. So not every node comes to the same tree.
It showed in 4 of 4 runs, on `3804d2d4`, `7d14ccc3` and `bb5fd7d8`. The first has no [lists of those who have gone](../lists-of-the-gone.md), so they are not the cause.

No roster, summary or roll call was wrong. The posts and the crew's own division listed it, and the radio still accepted a move to it. So did every node list a crew that had been moved out of a retired team.

## Cause
The addition and the retirement of an added team count as history, which other divisions are not sent. But a crew that serves under that team has no place without them.
A node that held them kept them, so only one that had lost its disk, or had dropped them before it heard of the crew, showed it.

## Fix
The changes of every unit above such a crew go to every node, with those of other divisions (`Surroundings::above_stranded`). It costs two records on each link while the doubt `needs_parent` lasts.

## Test
`units::conflicts::every_node_lists_a_crew_that_serves_under_a_retired_team_that_was_added`, which fails without the fix. It has emptied nodes, and a cut so long that others have forgotten the team.
