Status: fixed

# 301: A new 911 is dropped as a repeat of a mayday that is already cleared

## Found by
A model testing from outside.

## How it showed
Command cleared a mayday while its radio was behind a ridge, or the radio went back to a backup from before a cancel. The handset
called again. No second mayday was saved, and after the heal command had none open.

## Cause
The gateway took the radio's own list of open maydays for the truth, though it was cut off or stale.

## Fix
The gateway keeps a record of the calls that it raised (`uplink/calls.rs`). An alert is a repeat only of a mayday that it has not
cancelled, that this start of the node is known to hold, and that command can't have cleared unheard. Otherwise it is raised.

A radio can seem in contact when it no longer is, so a repeat is also held until the radio has had two minutes of contact. If a
clearing comes meanwhile, the age of its notice says which was first, and the repeat is raised unless the clearing is the later.
`sight.rs` is the one place that judges a list.

## What failed
Raising every repeat while cut off was rejected: a beacon would use up its eight maydays in 40 s. Going by `in_reach` alone leaves
the seconds before a link is given up. Raising a held repeat at any clearing would undo clearings that command made with the call
in hand.

## Cost
One more mayday for each outage or restart of the node in which an alert is sent again. Four local reads a second while a call is
open. A clearing and a repeat within about a second of each other may be ordered either way; the chat then says to call again.

## Test
`test_a_repeat_is_raised_once_the_radio_learns_of_a_clearing_that_came_before_it`, its opposite, and
`test_an_old_disk_swallows_no_call_and_undoes_no_cancel`, in `interop/test_tak_calls.py`. `interop/test_tak_story.py` checks the
whole gateway through restarts, restores and outages.
