Status: fixed

# 273: After an upgrade, a salvage made an open mayday of an old plain event

## Found by
A model testing from outside, on real processes.

## How it showed
`5f514d1` saved a critical event of the kind `May Day`, which was no mayday to it. After the upgrade the strike team's store was salvaged, and every unit listed an open mayday.

## Cause
A salvage looks among all the critical events for maydays whose rows it has lost, and went by today's wider rule for their kind.

## Fix
The event's own row says whether it only looks like a mayday (`disk/criticals.rs`), so the two are lost together or not at all.

The wire needed no new bit, as it has one already: an open mayday crosses a link as the item `Mayday`, and any other event as `Critical`. A node marks the row of an event that it does not list as open,
and takes the mark off if the event later comes as a mayday. The first start on records 4 marks the old rows by the same rule.

Only a kind that was not always a mayday's can be marked. An event of the kind `mayday` is found again by any salvage, as before.

## What is left
A store of `ab17874` has no such bits. If it has got such an event from a neighbour, and is damaged before its first start on records 4, the salvage lists the event. That store has the event and no mayday's row,
just like one that had the only copy of a true `May Day` and lost its row. We take the safe answer, and the mayday has the doubt `maybe_plain`.

The doubt needs no record. It could have travelled from the salvaged node as one more bit of the mayday. But only an earlier release's maydays lack a seal, so every node can tell by itself which ones a salvage may have raised.
The price is that a true `May Day` of `ab17874` that is open at the upgrade has the doubt too.

## What failed
- Going by the old rule in every salvage was ruled out on paper, as it would drop that true mayday.
- The first fix saved how many critical events the disk had at the upgrade. It missed an event that came later, as to an empty disk, and a salvage could lose the count. We then held that no fix was possible, having overlooked that the item tells.
- A bit in the event itself was ruled out on paper. Each node would have had to set it at its own upgrade, by the same evidence, and two nodes that differed would have held two versions of one event.

## Cost
One byte on such a row, and none on the air. The first start on records 4 reads every critical event once, which was not timed.

## Test
In `crates/sim/tests/salvage/`: `a_salvage_makes_no_mayday_of_an_old_plain_event_that_came_after_the_upgrade`, which fails if a new row is not marked, and `a_salvage_makes_no_mayday_of_an_earlier_builds_plain_event`.
For the other way round, `a_salvage_finds_a_later_may_day_again_whose_own_row_is_lost` and `an_event_that_was_saved_as_plain_is_a_mayday_once_it_comes_as_one`.
`an_upgrade_from_records_3_marks_the_plain_events_unless_a_salvage_comes_first` requires that doubt, and that a new `May Day` has none.
