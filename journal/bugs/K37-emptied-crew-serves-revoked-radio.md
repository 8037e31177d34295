Status: open

# K37: An emptied crew serves a revoked radio, and keeps its events

## Found by
It is the journal's own.

## How it showed
A crew that had the news of a revocation was cut off, and started on an empty disk. The revoked radio gave it an event, which reached `ic` after the
heal.

## Cause
The crew has nothing that tells this radio from an honest one, and promise 13 has it take events and relay at once. Later, no node can tell such an
event from one that was saved before the revocation and held up, which must arrive. A revocation has no date, and an event's age is its device's own
word.

## Fix
None yet. A revocation could carry its age, and a crew could hold back what it took after that time, from before it had caught up. The wire and the
records would change.

## What failed
Two ways were rejected on paper. Serving no one until the crew has caught up would leave a cut-off crew's maydays unheard. Dropping all that the crew
took from a radio that turns out to be revoked would lose a true mayday, if the radio was revoked or replaced after it called.

## Cost
None, as nothing has changed.

## Test
`open_bounds::open_an_emptied_crew_passes_on_nothing_from_a_radio_that_was_revoked` is expected to fail.
