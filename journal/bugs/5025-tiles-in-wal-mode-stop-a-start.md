Status: open

# 5025: Map tiles in WAL mode, in a read-only folder, stop a node from starting

## Found by
A tester's report at `431e3c65`.

## How it showed
With `--tiles` on such a file, the node says that it is not an MBTiles file, and does not start.

## Cause
`open_tiles` (`crates/daemon/src/map.rs`) opens it read-only, but SQLite must still make a log beside it.

## Fix
None yet. Open it with `immutable=1`, and start without the map if it can't be read.

## Test
`open_tiles_in_wal_mode_are_read_where_no_log_can_be_made`, in that file.
