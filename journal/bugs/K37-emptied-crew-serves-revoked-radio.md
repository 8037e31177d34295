Status: partly fixed

# K37: An emptied crew serves a revoked radio, and keeps its events

## Found by
It is the journal's own.

## How it showed
A crew that had the news of a revocation was cut off, and started on an empty disk. The revoked radio gave it an event, which reached `ic` after the
heal.

## Cause
The crew has nothing that tells this radio from an honest one. The nodes above it took any event of a revoked radio, as it may have been saved before the revocation and held up.

## Fix
A node knows when it heard of a revocation, and an event's age gives the earliest that it can have been made. If that is later, the event is surely from after the revocation,
and the node leaves it out. Of a critical event it keeps and passes on only the number, so that comparisons agree. A mayday still passes, and is listed as `revoked`, as the
radio's holder may be in danger. So does its clearing.

## What failed
Two parts are left, and neither can be fixed without withholding an honest radio's word.

- **The crew serves the radio, and shows its events.** A cut-off crew on an empty disk gets the same packets whether or not the radio has been revoked. If it has not, its mayday must be heard.
- **An event with no age, or a false one, passes.** Take a radio that saves an event, is revoked, restarts and meets the crew, and one that saves the event after the revocation. They send the same
  bytes. The first may have given that event to the crew's lost disk, before the revocation, so it must arrive. The same holds if every node above has restarted since the event was made.

Having the crew say when it took each event fails for that reason too. It was not built.

## Cost
A radio that was replaced while it was behind a ridge loses its other reports from then on, above the crew. A crew with the news would have refused them too.
A critical event with an empty note now stands for one that was left out. No release wrote such a note.

## Test
In `revoked_events`: `an_emptied_crew_passes_on_nothing_from_a_radio_that_was_revoked`, which is the first case unchanged, and
`an_emptied_crew_passes_on_only_the_maydays_of_a_revoked_radio_and_what_it_saved_before`. Both fail without the fix.
`open_bounds::open_an_emptied_crew_passes_on_no_undated_event_from_a_radio_that_was_revoked` is expected to fail.

The audit required every critical event of a revoked radio to reach `ic` from any disk that had it. It still does, but for one that may be from after the revocation and is no mayday.
