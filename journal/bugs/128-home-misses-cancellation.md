Status: fixed

# A radio's home kept a cancelled order as standing

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A radio moved to another division, and an order to it was cancelled. Its old crew went on answering `standing`. Started there on an empty disk, behind a ridge, the radio showed the order.

## Cause
Since the fix of 114, a device's home keeps a higher unit's orders to it past every compaction. Nothing sent the home their end.

## Fix
One rule, `Interest::is_home_for`, says both what a home keeps and whose cancellation or expiry it is sent. The ended order stays until the sweep.

## What failed
Nothing else was tried. Undoing that part of 114 would lose an order's last copy again.

## Cost
The end of an order to an absent radio also crosses the links down to its home. Not measured. No format changed.

## Test
`forgetting::a_radio_s_home_learns_that_an_order_to_it_was_cancelled_after_it_left` failed without the fix.
