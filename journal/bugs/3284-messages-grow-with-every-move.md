Status: open

# 3284: A message names every departure from its unit

## Found by
A model that read `writer/memos.rs` after the fix of [3282](3282-evacuations-grow-with-every-move.md). In the simulator, 60 departures took a short message from 53 B to 354 B.

## How it would show
A message to a team or a division grows by 5 to 7 B for each crew that has ever left that unit and has not gone home. For an evacuation, 320 of those cost 5 s.

## Cause
An evacuation signs at most 16 departures, and units prove the rest earlier by their clocks. A message lists all that it spares, and units add to the same list.

## Fix
None was built. One mark for each crew's last departure would bound it by the crews, but gain little, as most of a division's departures are of different crews.
By count, a division of 200 crews that loses a tenth of them in each shift has 560 such departures in two weeks, which is 3.4 kB in each message to it.
The list must instead stay off most links, as an evacuation's does: the sender names the latest few, and a unit's proof of the rest goes only to the sides that have those radios.

## Test
`open_bugs::records::open_a_message_does_not_grow_with_the_crews_that_have_left_its_unit`.
