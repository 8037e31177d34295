Status: open

# 317: A caller who reconnects is stuck at the old position

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A lone handset's alert had no `link` and came before its first report, which is not ATAK's form. After it reconnected, its positions were refused and the mayday stayed 44 km off.
`5f514d1` is right, so it came with the fix of 303.

## Cause
`handset/listen.rs` does not know the new connection for the caller. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
