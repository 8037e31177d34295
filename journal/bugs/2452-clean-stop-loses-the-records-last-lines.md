Status: fixed

# 2452: A clean stop loses the record's last lines

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
After SIGTERM and a start, as for a backup, lines that `record` had just shown were gone. The `restart` gap covered them.

## Cause
A line never causes a batch, so it may wait a minute for one. On a signal the daemon just dropped the node.

## Fix
The signal is now a message to the driver. That waits for any batch that is out, has the node make one more with all that is unsaved, and closes the store.

## What failed
We weighed saving the lines whenever the record is read. That would have kept only those that someone had looked at.

## Cost
One more fsync at each stop.

## Test
`a_clean_stop_saves_each_line_that_the_record_has_shown` in `whole_incident.rs` fails without the fix.

## A lead
On a stalled disk, a tester saw `ic` still answer `ready` 20 s after SIGTERM, with nothing in its log. Before this fix it waited too, but stopped answering.
