Status: fixed

# 232: A salvage made up an old position, which replaced the true one up to `ic`

## Found by
A model testing from outside, on real processes.

## How it showed
A radio reported from one place, called a mayday from another 37 km off, and sent one more event with no position. One bit flipped in that track's row on one node. That node and all its ancestors
then showed the first place as current, also as the mayday's `last_position`.

## Cause
The fix of 213 made a lost track again with its true counts, but from only its telemetry and its last critical event. Of two snapshots with the same counts the greater wins, so the made-up one won about half the time.

## Fix
All the events that are left are replayed (`disk/rebuilding.rs`), and a value is kept only if it is proved to be the newest. A gap in the numbers drops what came before it. A device puts its two classes of event
in order by its own times, and any other node keeps a value only if both orders give it. A snapshot that lacks a value is the lesser, so any true copy replaces it.

## What failed
Claiming one event too few, so as to lose every tie, was ruled out on paper. If the radio has the only copy, its last event would never leave.

## Cost
If no true copy is left and events are missing too, the start has no readings, and no position unless one came after the gap. The salvage has then logged a loss.

## Test
`a_track_that_is_made_again_never_beats_the_true_one`, in `crates/sim/tests/salvage.rs`.
