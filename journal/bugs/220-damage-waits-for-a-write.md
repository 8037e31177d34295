Status: fixed

# Damage that a read had met was not acted on until the next write

## Found by
A model testing from outside, on real processes.

## How it showed
On a quiet radio with one bad row, reads of events failed for 29 s.

## Cause
A failed read only marked the store as suspect, and only a commit looked at that mark.

## Fix
The store's thread looks at it every 2 s while it is idle. The same reads now fail for 3 s.

## What failed
Having the driver ask after each failed reply. That misses the reads that no client made, and the check of a large store at a start.

## Cost
One wake-up in 2 s on an idle node.

## Test
`damage_that_a_read_meets_is_reported_with_no_write_to_find_it` in `crates/daemon/src/boot/tests.rs`.
