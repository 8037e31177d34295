Status: fixed

# 1671: Vector tiles were taken for images

## Found by

A model that [read the code against what it relies on](../outside-assumptions.md).

## How it showed

A file whose format is `mvt` passed the check at the start, though the console can't draw it.

## Cause

The text of MBTiles 1.3 that we read has two names for vector tiles, and we knew only `pbf`.

## Fix

Both are refused, with the advice to export images.

## Test

`vector_tiles_are_refused_under_each_of_their_names` failed without the fix.
