Status: fixed

# After a salvage, sound telemetry never left the device, or was listed twice

## Found by
A model testing from outside, on real processes.

## How it showed
One bit flipped in the row of a track. The device listed its three positions, but `ic` never got them. With the same damage `ic` listed three whole events twice.

## Cause
A lost track was made again from its critical events alone, so it said that there was no telemetry.

## Fix
Mending goes through the history that was kept, and brings each track up to it: its count, newest values, worst readings and whole events. A device's own
lost track is ranked after the starts that come before it there.

## What failed
Nothing else was tried.

## Cost
A salvage reads the history once more. Not measured.

## Test
`telemetry_whose_track_is_lost_still_leaves_the_device` in `crates/sim/tests/salvage/`.
