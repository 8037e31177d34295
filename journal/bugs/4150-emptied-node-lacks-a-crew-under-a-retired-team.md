Status: open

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
It is not traced. Our guess is that a retired team's addition is not sent to other divisions, so the crew has no place there.

## Test
None.
