Status: partly fixed

# 273: After an upgrade, a salvage made an open mayday of an old plain event

## Found by
A model testing from outside, on real processes.

## How it showed
`5f514d1` saved a critical event of the kind `May Day`, which was no mayday to it. After the upgrade the strike team's store was salvaged, and every unit listed an open mayday.

## Cause
A salvage looks among all the critical events for maydays whose rows it has lost, and went by today's wider rule for their kind.

## Fix
The first start on records 2 saves how many critical events those had. A salvage marks the ones among them that only today's rule would take, and the search passes over those (`disk/plain_events.rs`).

## What is left
A node that got such an event only after its upgrade, as on an empty disk, still lists it after a salvage. So does one whose salvage loses that count. Its disk has the event and no mayday's row,
just like that of a node which had the only copy of a true `May Day` and lost its row. We take the safe answer, and list it.

## What failed
Going by the old rule in every salvage was ruled out on paper, as it would drop that true mayday.

## Cost
The table `z`, with one row until a salvage.

## Test
`a_salvage_makes_no_mayday_of_an_earlier_builds_plain_event`, and `a_salvage_finds_a_later_may_day_again_whose_own_row_is_lost` for the other way round, in `crates/sim/tests/salvage.rs`.
Expected to fail: `open_a_salvage_makes_no_mayday_of_an_old_plain_event_that_came_after_the_upgrade`.
