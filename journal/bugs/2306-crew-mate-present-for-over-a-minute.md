Status: fixed

# 2306: A radio shows a cut-off crew-mate as present for over a minute

This was refuted, so nothing was changed.

## Found by
[The outside check](../outside-check-release.md), in three runs, after 63 to 68 s.

## Why it is no bug
The lead was that presence does not age on the way down. It does: each proof carries its age on every link. A radio keeps a proof for 75 s where a unit keeps it for 58, and [the manual](../../docs/console.md) gives that figure.
In a full division the oldest proof of a live radio was 44 s old when it came to another radio ([presence](../presence.md)), so a shorter time would show live people as absent after two lost reports.
