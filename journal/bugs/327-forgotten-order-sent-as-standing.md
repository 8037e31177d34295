Status: fixed

# 327: An order that expired while the gateway was down goes out as standing

## Found by
A model that read the fix of 305.

## How it showed
The node had forgotten the order and was cut off from command, and the gateway sent it from its memory with no warning. It was shown with a stand-in for the node, as a real one forgets after an hour.

## Cause
An order that the node lacked counted as ended only if the node reached command, and had a warning only if the node was stale.

## Fix
It has also ended if the very start of the node that took it lacks it, as that has lost no disk. In any other case it goes out with a line that says that the radio no longer holds it.

## What failed
Withholding it was rejected, since it may stand and have been lost with a disk.

## Cost
None was found.

## Test
`test_an_order_that_a_cut_off_node_has_forgotten_never_goes_out_as_plainly_standing` in `interop/test_tak_limits.py`.
