Status: fixed

# 2261: Moving back before the warrant kept a thief's unit, or led to one

## Found by
A model that tried to break the fixes, on real processes.

## How it showed
A unit that the thief had added and moved stayed as a nameless ghost, and its division's roll calls were partial for good. A crew whose team the thief had retired and named again stayed where the thief put it.

## Cause
Our fix of [2057](2057-interrupted-revocation-misplaces-a-unit.md) caused both. Before the warrant, the tree still has the thief's units, and names find those.

## Fix
A unit whose addition is void is not moved back. A move that has one of the thief's names waits until after the warrant. We first gave codes in place of such names, but the test showed that a founder's code was refused after the warrant.

## Cost
None.

## Test
`no_move_back_keeps_a_unit_that_the_thief_added_or_leads_to_one`, which was written with the fix. The tester's two scripts failed without it.
