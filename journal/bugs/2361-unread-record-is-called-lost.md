Status: fixed

# 2361: A node that could not read its store said that its record was lost

## Found by
A model testing from outside, on real processes.

## How it showed
With its card pulled, a node's record began with "If it has run before, that record is lost". The record was whole on the card, and someone who believed that line might have wiped it.

## Cause
Such a node starts as on an empty disk, and its first line was that of one.

## Fix
While the store is unread, that gap has the kind `store_unread`, and says that the earlier lines are missing until the store opens. The kind is chosen at the read and is not saved, as the node keeps these lines only if the store proves to be empty.

## Cost
None.

## Test
`a_node_that_cannot_read_its_store_does_not_call_its_record_lost` in `crates/cli/tests/failing_disks/at_boot.rs`.
