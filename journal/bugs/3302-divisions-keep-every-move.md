Status: fixed

# 3302: Divisions and posts keep every past move and departure

## Found by
A model that read the changed tests. [Departure records](../departure-records.md#who-holds-what) caused it.

## How it showed
A crew was moved 20 times within one division. Another division then held 22 changes to the tree, where `431e3c65` held 3. Promise 12 says that memory does not follow the length of the season.
By that entry's count, a season of 90 shifts makes up to 36,000 moves and as many departures, which is 7 MB on the air for a division that has lost its disk. That was not measured.

## Cause
An evacuation finds a moved crew by its departures, and a revocation of a post brings an earlier move back into force. So superseded moves are kept. Only nodes below a division forget the far ones.

## Fix
A division forgets the history of other divisions, as a strike team does. No comparison had covered those records, so it could not have given them back to a post.

## What is left
A post keeps every move and departure, and a division keeps its own. That is part of [216](216-slow-starts-and-refused-writes.md).

## Test
`open_bounds::a_division_holds_no_more_for_another_divisions_past_moves`, in the `slow` suite, which failed before the fix.
