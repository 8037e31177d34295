Status: fixed

# 339: The gateway says that no order stands while its node is dead

## Found by
A model testing from outside. Its script was lost, so the tests were written from its description.

## How it showed
A handset connected while the node was dead. Each ended order that it was sent closed with `No order stands`.

## Cause
The book of orders kept the last read's verdict that it was current.

## Fix
Any failed read of the orders, and any change of node, takes that verdict back. A unit's gateway then reads its orders again even if their revision is the same.

## What failed
Nothing.

## Cost
None was found. A node that hangs is noticed when a read times out, after at most 10 s.

## Test
`test_a_dead_node_gives_no_all_clear` in `interop/test_tak_all_clear.py` failed before the fix, on a device and on a unit.
