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

A history with a gap is treated in the same way, if a position came after the gap.

## Cost
Where the guess is the only copy, summaries count one event too few. By reading, a radio that then loses its own copy of that start counts the event, and lays its values over the newer ones until it next reports.

## Test
`a_track_that_is_made_again_from_the_only_copy_has_the_last_position`, `a_last_range_is_later_than_the_mayday_that_it_spans` and `a_guess_at_the_order_of_events_gives_way_to_a_true_copy`, in `crates/sim/tests/salvage.rs`.

## What is left
A model tested this fix from outside, on real processes. After a crew's salvage, a range that spans one mayday beat a second mayday, and the position was 13 to 42 km off. A radio that
then came back on an empty disk moved its position back to the call. `c31b381` is right in both cases. By reading, `is_spanning` puts the range after every critical event. No fix has been tried, and there is no test.
