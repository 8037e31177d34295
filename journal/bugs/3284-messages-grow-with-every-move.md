Status: open

# 3284: A message names every departure from its unit

## Found by
A model that read `writer/memos.rs` after the fix of [3282](3282-evacuations-grow-with-every-move.md). It has not been run.

## How it would show
A message to a team or a division grows by 5 to 7 B for each crew that has ever left that unit and has not gone home. For an evacuation, 320 of those cost 5 s.

## Cause
An evacuation signs at most 16 departures, and units prove the rest earlier by their clocks. A message lists all that it spares, and units add to the same list.

## Fix
None was tried. One mark for each crew's last departure would bound it by the crews.

## Test
There is none.
