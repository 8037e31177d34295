Status: fixed

# 302: A delayed cancel clears a newer 911, and a delayed ACCEPT overrides a newer UNABLE

## Found by
A model testing from outside.

## How it showed
A handset's connection stalled with an event in it. The handset connected again and sent a newer one, and then the old bytes
arrived.

## Cause
Events counted in the order of their arrival, on whichever connection.

## Fix
`handset/sequence.rs` keeps the date and connection of the newest event on each alert and order. A cancel or answer that was made
before it is refused in chat, on the newer connection too. An emergency is raised however late it is. A cancel that waits for the
node clears only the calls that came before it.

Waiting writes are now on disk, and a backup could replay them. So a cancel from the disk clears only maydays that the gateway has
a record of, and an ACCEPT from the disk waits for the radio to catch up, and yields to an UNABLE.

## What failed
Closing the older connection would lose a 911 that is stuck in it. Dates alone would refuse every cancel of a handset whose clock
was set back.

## Cost
A refused cancel leaves the older mayday open too. An ACCEPT that waited through a restart of the gateway must be given again if
it was to replace an UNABLE.

## Test
`test_a_cancel_from_a_stalled_connection_clears_no_newer_call` in `interop/test_tak_calls.py`;
`test_an_answer_from_a_stalled_connection_overrides_no_newer_one` and
`test_an_accept_that_waited_survives_a_restart_but_overrides_nothing_from_a_backup` in `interop/test_tak_orders.py`.
