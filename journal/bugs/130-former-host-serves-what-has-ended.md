Status: open

# 130: A former host gives a new guest a cancelled evacuation and a cleared mayday

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A guest left its team's evacuation and mayday with a crew of another division, and went home. Both ended. A minute later a team-mate was switched on beside that crew.
In 4 runs of 8 its inbox got a `repeat`, and `cancelled` 1 to 2 s later. The mayday showed for up to 2.6 s, marked stale.

## Cause
When a host widens what it holds for a guest, it does not hold back its old copies until it has compared them again. That comes from reading. It came with the fixes of 106 and 124,
which stay: without them such a radio gets no orders at all.

## Fix
None has been tried yet. A host should treat what it kept from an earlier guest as unvouched, like a copy from an old disk.

## Test
It has none yet.
