Status: partly fixed

# 241: A crew's salvage threw away the only copy of a caller's last reports

## Found by
A model testing from outside, on real processes. The fix of 232 made it, and its test took the old position for right.

## How it showed
A caller sent 30 reports to a crew behind a ridge, and died. The crew's row of its track was damaged, and every event was sound. If the crew had restarted since the mayday, or a report had followed
the mayday within 5 s, everyone ended with a position that was 3 km old.

## Cause
The salvage made no snapshot unless it could prove the order of the critical events and the telemetry.

## Fix
A relay takes the likeliest order: that of its own starts, and within one start that of the times (`disk/rebuilding.rs`). It leaves the last critical event uncounted, as when one has travelled ahead of its track.
So the guess replaces any copy that is older by more than that event, and gives way to a true copy of all the events. The critical event itself travels regardless.

A last range that spans a critical event bears the time of the event before it, and is taken to be the later. The first fix went by that time, and ended at the mayday's place in one run on real processes, probably for this reason.
The range is put after only the first such event. Putting it after all of them let it beat a second mayday by 13 to 42 km, as a model testing from outside found.

A history with a gap is treated in the same way, if a position came after the gap.

## Cost
Where the guess is the only copy, summaries count one event too few. By reading, a radio that then loses its own copy of that start counts the event, and lays its values over the newer ones until it next reports.

## Test
`a_track_that_is_made_again_from_the_only_copy_has_the_last_position`, `a_last_range_is_later_than_the_mayday_that_it_spans` and `a_guess_at_the_order_of_events_gives_way_to_a_true_copy`, in `crates/sim/tests/salvage.rs`.
`a_range_that_spans_one_mayday_is_not_taken_to_span_the_next` failed with the first fix. `open_an_emptied_radio_keeps_the_last_position_of_a_track_that_its_crew_made_again` is expected to fail.

## What is left
A radio that comes back on an empty disk counts the uncounted event, and so moves that start's position back to the call until it next reports. A model testing from outside found it, and `c31b381` is right.
The guess is byte for byte the track of a mayday that travelled ahead of its track, and there the call's position must win.

Three cures were ruled out on paper. Leaving a telemetry event uncounted would keep it from the ancestors. Rounding the guess onto the grid would not always give way to a true copy. Going by the times fails after a restart, which loses the call's.
A mark in the track would do, and changes the wire and the records.

A range that spans two critical events looks the same as one that is followed by the second. We take the position that the caller gave last.
