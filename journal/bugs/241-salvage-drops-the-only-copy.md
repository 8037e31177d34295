Status: fixed

# 241: A crew's salvage threw away the only copy of a caller's last reports

## Found by
A model testing from outside, on real processes. The fix of 232 made it, and its test took the old position for right.

## How it showed
A caller sent 30 reports to a crew behind a ridge, and died. The crew's row of its track was damaged, and every event was sound. If the crew had restarted since the mayday, or a report had followed
the mayday within 5 s, everyone ended with a position that was 3 km old.

## Cause
The salvage made no snapshot unless it could prove the order of the critical events and the telemetry.

## Fix
A relay takes the likeliest order: that of its own starts, and within one start that of the times (`disk/rebuilding.rs`). The snapshot counts every event, and is marked as a guess (`crates/crdt/src/guess.rs`).
So it replaces any older copy, and gives way to a true copy of the same events.

A last range that spans a critical event bears the time of the event before it, and is taken to be the later. The first fix went by that time, and ended at the mayday's place in one run on real processes, probably for this reason.
The range is put after only the first such event. Putting it after all of them let it beat a second mayday by 13 to 42 km, as a model testing from outside found.

Bug 242 has histories with a gap. A range that spans two critical events looks the same as one that is followed by the second, and we take the position that the caller gave last.

## What failed
The first fix had no mark, and left the last critical event uncounted. That was byte for byte the track of a mayday that had travelled ahead of its track. A radio that came back on an empty disk counted the event,
and so moved its position back to the call, as a model testing from outside found. Summaries also counted one event too few.

## Cost
The mark changes the wire and the row `T`. It takes about 17 B in the readings of a guessed track, and one byte in every earlier start that crosses a link. A track that is no guess is saved as before.

## Test
In `crates/sim/tests/salvage/`: `a_track_that_is_made_again_from_the_only_copy_has_the_last_position`, `a_last_range_is_later_than_the_mayday_that_it_spans`, `a_range_that_spans_one_mayday_is_not_taken_to_span_the_next`,
`a_guess_at_the_order_of_events_gives_way_to_a_true_copy` and `an_emptied_radio_keeps_the_last_position_of_a_track_that_its_crew_made_again`.
