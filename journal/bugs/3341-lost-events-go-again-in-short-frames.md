Status: fixed

# 3341: Held-back critical events that a fade has lost go again in short frames

## Found by
The pinned scenario `scenarios/once-failed/8529.toml`, once other changes had redrawn its losses.

## How it showed
Seven critical events reached `ic` about 10 s after their deadline.

## Cause
A backlog of more than eight events crosses in long frames. But only those that had never left were counted. A log of the division's frames showed 21 sent and unacknowledged, and only 4 in the backlog.
The next seven seconds delivered 12 of them, and then the link faded for 16 s and again for 12 s.

## Fix
On a division's uplink, the events that wait to go again count too.

The same is likely to help on other links. It was kept to this one because a wider change redraws the losses of most pinned scenarios, and there was no time to measure those.
One passing draw does not show how much slack it gives: [8529 has little](../slack.md#8529-is-not-mended), and failed 1 of 8 draws before the fix.

## What failed
While that backlog was over eight, we let it go ahead of the readings of those who are back, which changed nothing. We also gave it one frame in four beside old maydays, and then eleven events were late.

## Test
The pinned scenario, which failed without the fix. There is no test yet that holds for any draw.
