Status: fixed

# 242: A salvage can lose a value that only lost history had, or the reports that followed it

## Found by
The model that fixed 240, by reading and then in virtual time.

## How it showed
A radio reported a position once, and then only readings. Its track's row was damaged, and the position's chunk was trimmed or damaged too. The radio then had no position until it next reported one.

If a position was known from before the gap and none followed it, the node left the track to its neighbours, and so lost the last reports that only it had. So did a relay, if that start had no critical event.

## Cause
A snapshot replaces another whole. The disk of a station that never had a position looks the same as that of a radio whose only position is lost, so the salvage must risk either the old value or the last reports.

## Fix
The salvage always keeps a snapshot, and marks it as a guess (bug 241). The mark says which values came after the last gap, and how many events the others are as of.
A node that has both the guess and an older copy takes those others from whichever knows later ones, and passes the result on in every direction. A true copy of the same events beats any guess.

A value that only the damaged chunk had, and that no other node had heard, is gone with that chunk.

## What failed
At first a guess with a gap beat one that had every event, as a model testing from outside found. `a_guess_with_every_event_beats_one_with_a_gap` tests that.

Keeping no snapshot after a gap lost the last reports of every trimmed radio (240). A bare flag was ruled out on paper: it can't say whether the salvage or a neighbour has the later of two values from before the gap.

## Cost
That of 241.

## Test
In `crates/sim/tests/salvage/`: `a_value_that_only_lost_history_had_outlives_a_salvage`, `a_position_from_before_a_gap_holds_unless_a_neighbour_has_a_later_one` and
`a_relay_with_a_gap_in_its_history_passes_on_the_reports_that_only_it_had`.
