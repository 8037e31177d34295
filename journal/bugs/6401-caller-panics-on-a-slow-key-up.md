Status: fixed

# 6401: A net's head panics if its modem keys up slowly for each frame

## Found by
A model, by reading, in [the search for panics that rest on a size](../panics.md).

## How it showed
In the simulator, a crew of three with `modem = "meshcore"` and `key_up_ms = 60` at 20 kbps. One radio is switched off, and the crew panics with "min <= max" when that has missed three turns.

## Cause
`Roll::plan` clamped such a station's turn between room for two copies of a short letter and one whole frame. A modem that keys up for each frame needs room for the gap too. Once that gap is worth over
120 bytes at an MTU of 256, two copies take more than a frame, and `clamp` panics. By count that is a key-up of over 48 ms at 20 kbps, or 100 ms at 9.6.

## Fix
The room for two copies wins. Every turn that was planned before is as it was.

## Test
`roll::tests::a_station_that_misses_its_turns_has_room_for_two_copies_with_any_modem`, over 48 radios. It panics without the fix.
