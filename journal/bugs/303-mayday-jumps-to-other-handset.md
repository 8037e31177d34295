Status: partly fixed

# 303: An open mayday moves to another handset's position

## Found by
A model testing from outside.

## How it showed
Two handsets shared a radio. The caller was placed by hand, or lost its fix or its Wi-Fi, and command drew its mayday at the
other, 44 km away.

## Cause
Any report with no new fix, or a closed connection, gave up the right to set the device's position.

## Fix
The caller keeps that right while its emergency waits or its mayday is open, across connections and restarts.

Still open: if two handsets of one radio both call, both maydays follow the later caller. Each keeps the point that it was raised
at in `position`. A caller with no fix is drawn at the radio's last position, which may be another handset's. 315, 317 and 320 were
the gaps in this fix that the gateway could close.

## What failed
For two callers, leaving the position with the first only moves the error to the second. A node has one position for a device, so
a fix needs a position for each mayday on the wire.

No fix in the gateway alone is possible. One handset that calls, moves and calls again gives the node the same events as two handsets that call, and there both maydays
must follow the move. Raising the second call with its point in the text draws it at the first caller. Clearing and raising again would tell command of a clearing
that no one meant. The mark that a mayday does not follow its radio would change the event on the wire, on disk and in the checker, and that has not been attempted.

A mark in the event's `kind` would need no new format, and was ruled out on paper. The node takes any event's point for the device's (`Snapshot::observe`), so the second call would still
move the first mayday until its caller gave a new fix. The marked mayday would also stay where it was raised while its caller walks. A whole fix needs a location for each caller beside that of
each device, in `replica/maydays.rs`, on the wire and on disk.

## Cost
The other handsets' positions are not carried while the mayday is open, even if the caller's certificate is revoked. They are
told.

## Test
`test_a_caller_keeps_the_position_with_no_new_fix_no_connection_and_a_new_gateway`, and for what is open
`test_open_each_of_two_callers_on_one_radio_is_drawn_where_they_are`, in `interop/test_tak_places.py`.
