Status: fixed

# 715: Another tier's store was taken for damaged, and set aside

## Found by
A model testing from outside, on real processes.

## How it showed
A handheld that had lost power was made a relay, and its `data/` stayed. The relay logged damage, moved the store to `damaged-1` and started empty. The docs say that it refuses to start.

## Cause
A device's store has pages of 1 KiB, and a unit's of 4 KiB. Our own reader of the log, and the salvage, took the size from the node's tier, so every frame looked spoilt, and no row was found that could say whose the store was.
That reader also added up the log's checksums in the machine's own byte order, so a sound log from a machine of the other order was damaged too.

## Fix
The size comes from the log's header, or else from the main file's. The byte order comes from the log's header (`store/src/log.rs`).

## What is left
If both headers are spoilt, the tier still decides. Such a store is set aside whole, and nothing in it is changed.

## Cost
Two small reads at a start.

## Test
`a_store_of_another_tier_is_refused_on_any_disk_and_is_not_taken_for_damaged` in `crates/cli/tests/failing_disks/at_boot.rs`, and `the_log_of_a_machine_of_the_other_byte_order_is_sound` in `crates/store/tests/store.rs`.
