Status: open

# 510: A stream that is resumed in its first page skips an evacuation

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A stream was resumed from an id with `had=100` after the node had lost its disk. It skipped an evacuation, and sent no `resync`.
`5f514d1` is right, so it came with the fix of 506.

## Cause
In `http/stream.rs`, an id in the first page has no cursor, so it is never found to be rewound. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
