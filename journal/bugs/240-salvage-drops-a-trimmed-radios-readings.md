Status: fixed

# 240: A salvage on a radio with a trimmed history erased its readings, or lost its last reports

## Found by
A model testing from outside, on real processes. The fix of 232 made it.

## How it showed
A radio's history had reached its cap, five reports were unsent, and the track's row was damaged. If the reports had positions, `ic` ended with no reading at all.
If they had none, `ic` had 900 of 905 events, and showed a wind of 10 as current when it was 80. A damaged old chunk did the same as the cap.

## Cause
Any gap in the history made the salvage drop the readings, or the whole snapshot. But a value that came after the last gap is proved.

## Fix
A device keeps its counts and every value from after the last gap (`disk/rebuilding.rs`). It still leaves the track to its neighbours if it is known to have had a position and has none after the gap,
or if nothing at all is proved.

## What failed
Counting one event too few, as a relay does (241), was ruled out on paper. A device counts an uncounted critical event of its own by laying its values over newer ones.

## Cost
A value that came only before the gap is missing from the snapshot, which may now replace a true one. That is [242](242-value-only-in-lost-history.md).

## Test
`a_radio_with_a_gap_in_its_history_sends_its_last_reports`, in `crates/sim/tests/salvage/`.
