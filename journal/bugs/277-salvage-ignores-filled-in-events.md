Status: fixed

# 277: A salvage passed over the whole events that had filled in a range

## Found by
A model testing from outside, on real processes.

## How it showed
A crew got a range that spanned two maydays, and then each of its events whole. After a salvage the caller was shown at its second mayday, 3.3 km from its last position.

## Cause
The salvage kept only entries that went beyond the last one kept. So it guessed at the range's order, though the whole events had their times.

## Fix
A range whose every event is there whole is replaced by those (`unfold` in `disk/rebuilding.rs`).

## What failed
Nothing.

## Cost
A salvage holds those events in memory, for the tracks that it makes again.

## Test
`a_salvage_goes_by_the_whole_events_that_have_filled_in_a_range`, in `crates/sim/tests/salvage/`.
