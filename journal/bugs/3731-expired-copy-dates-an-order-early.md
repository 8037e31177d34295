Status: open

# 3731: An expired copy dates its order a little too early

## Found by
Reading, after [3702](3702-safe-looks-half-a-second-newer.md). No scenario has shown it.

## How it could show
A radio leaves an order's target a moment before the issue. A unit that later gets an expired copy of the order lists the radio under `left`, where it should have `maybe_left`.
The moment is what the links have added to the order's age, which was 0.2 to 0.5 s in the cases of 3702.

## Cause
`frames/records.rs` sends an expired copy with a slack of zero, and the receiver takes `issued_by` from it. `roll_calls/leavers.rs` compares that with the time of the move.

## Fix
None yet. An expired copy should carry its true slack. That deletes a special case there, and `surely_issued_by` with it.
It changes the bytes of expired copies, and after a restart their length, so it redraws the pinned scenarios. It needs a run of every suite.

## Test
None. It needs a move within a fraction of a second of the issue, whose exact time the same unit knows.
