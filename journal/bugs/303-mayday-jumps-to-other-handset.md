Status: fixed

# 303: An open mayday moves to another handset's position

## Found by
A model testing from outside.

## How it showed
Two handsets shared a radio. The caller was placed by hand, or lost its fix or its Wi-Fi, and command drew its mayday at the
other, 44 km away. If both called, both maydays followed the later caller. An alert that was passed on was drawn at the handset that passed it.

## Cause
A node has one position for a device, and drew every mayday of that device there. Any report with no new fix, a closed connection or another
call gave up the right to set it.

## Fix
The first caller keeps that right while its emergency waits or its mayday is open, across connections and restarts. Any other alert with a point is raised
with no position in its event, so that it moves nothing. Its text ends with the point and a mark (`Apart` in `api/src/mayday.rs`), and every node gives that point as its `last_position`.
No format changes, and a person can read the point on a node of an earlier release.

An alert with no point was still drawn at the radio's last position. The gateway now keeps on disk which handsets may have given that. If another did, the text ends with the radio's point and another mark (`Unplaced`).
Nodes give such a mayday no `last_position` until the radio has a later one, by the ages, or where those can't tell, by its being elsewhere. A caller that leaves without having named itself is 317.

The console still drew all the callers on one radio at one point, which is [516](516-console-merges-callers.md).

An alert with a lost fix, or one that had waited for the node, had its point in the text but no mark, so it was still drawn at the other handset. A model found that from outside. It now gets the second mark too.

## What failed
Leaving the position with the first caller, with no mark, only moves the error to the second. Clearing and raising again would tell command of a clearing
that no one meant. A location for each caller, which would let a second one be followed, needs new wire and disk formats and was not attempted.

The first fix let a caller with no name take over from another. It also took an alert for a repeat of its mayday that is not followed, even once its caller gave the
radio's position, so that caller was never followed. A model found both from outside.

## Cost
The other handsets' positions are not carried while the mayday is open, even if the caller's certificate is revoked. They are told.
A second caller's mayday stays at its point, with that point's age. Its alert from 50 m away opens another, up to eight, and the handset is told to call again if it moves.
Once it can give the position, its next alert opens one more.
A caller with no point on a shared radio is on no map until it has a fix, though the radio is, and the mayday's text has the radio's point.

The same holds for one with a lost fix, whose own last point is in the text. To make room for both points, an emergency's words are cut 32 bytes sooner.

## Test
`test_a_caller_keeps_the_position_with_no_new_fix_no_connection_and_a_new_gateway` in `interop/test_tak_places.py`, and `interop/test_tak_callers.py`.
There, `test_a_caller_with_no_fix_is_not_drawn_at_another_handset` and `test_a_second_caller_with_no_fix_is_never_drawn_at_the_first` failed before the last fix.

So did `test_a_caller_who_has_lost_its_fix_is_not_drawn_at_another_handset`.
