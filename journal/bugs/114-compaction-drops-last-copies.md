Status: fixed

# Compaction dropped or stranded the last copy of a record

## Found by
A model testing from outside, on real processes. K12 is the journal's own.

## How it showed
- A radio that had seen a cancellation spent eleven minutes in another team, joined a cut-off crew, and applied the order.
- A stranger's critical event stayed on one crew's disk, and never reached its ancestors.
- An order to a radio that had left a division was lost with the disks of `ic`, the radio and its new units, though the old division had shown it (K12).

## Cause
A compaction dropped every command that the node no longer needed. It also paged out visitors' tracks, and only tracks in memory were offered to a new upstream.

## Fix
- A device confirms such a cancellation in place of dropping it. The receipt keeps it, and draws its sweep to the device, so it needs no bound of its own.
- A new upstream is also offered the critical events of tracks that are on disk alone.
- The units of a device's home keep a higher unit's standing commands to it. They hold its card anyway, and that issuer's sweeps reach them.
- Any other unit keeps a higher one's standing commands to single devices too. Nothing sends it their end, so they are hearsay ([127](127-cancelled-reassignment-from-old-disk.md)), and it asks about them after each comparison.
  It drops one at the first compaction after its end.

## What failed
Keeping every standing command that a unit has shown was ruled out on paper. Movers hand their old teams' commands to each new upstream, so in a season every unit would hold them all.
Keeping them on disk alone leaves no way to learn of their end, and they would be offered to an emptied `ic` as standing.

## Cost
A mover sends one receipt for each cancellation of its old team's last hour. Each new upstream is sent one list for each start of a past visitor that has critical events. Neither was measured.
A unit's memory has each standing order to a past visitor, or to a device of the unit that it stands by for. A reassignment with no expiry stands until it is cancelled. Each stream of them costs a question and an answer every 45 s.

## Test
`forgetting.rs`: `a_radio_keeps_a_cancellation_of_its_old_team_until_the_sweep`, `a_stranger_s_critical_event_is_offered_again_after_a_compaction` and
`a_radio_s_home_keeps_an_order_to_it_after_it_has_left` failed without the fix. So did `a_division_keeps_an_order_to_a_visitor_after_it_has_left` and `a_crew_learns_that_an_order_to_a_visitor_was_cancelled_after_it_left_and_then_lets_it_go`.
