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
All the events that are left are replayed (`disk/rebuilding.rs`), and the snapshot is made again only if that proves its values. A device puts its two classes of event in order by its own times. Any other node
trusts its times to 5 s within one of its starts, and the values must be the same in every order that those allow. No event may be missing. Otherwise the track counts nothing, and a neighbour's copy refills it.

That rule threw away reports of which the node had the only copy. [240](240-salvage-drops-a-trimmed-radios-readings.md) and [241](241-salvage-drops-the-only-copy.md) say what is kept now.

## What failed
- Keeping the counts and leaving out each value that was in doubt. This was the first fix. A model that tested it from outside gave a crew the only copy of a radio's last report. The empty snapshot then had
  the most events, replaced every ancestor's, and erased the caller from the map.
- Claiming one event too few, so as to lose every tie, was ruled out on paper. If the radio has the only copy, its last event would never leave.

## Cost
See [242](242-value-only-in-lost-history.md).

## Test
`a_track_that_is_made_again_never_beats_the_true_one` and `a_track_that_is_made_again_from_the_only_copy_has_the_last_position`, in `crates/sim/tests/salvage/`.
