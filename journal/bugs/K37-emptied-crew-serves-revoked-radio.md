Status: fixed, as a doubt

# K37: An emptied crew serves a revoked radio, and keeps its events

## Found by
It is the journal's own.

## How it showed
A crew that had the news of a revocation was cut off, and started on an empty disk. The revoked radio gave it an event, which reached `ic` after the
heal.

## Cause
The crew has nothing that tells this radio from an honest one. The nodes above it took any event of a revoked radio, as it may have been saved before the revocation and held up.

## Fix
The events are kept, and each says `revoked: true` on any node that has the news, as a mayday does. A reader can then weigh it. The mark says nothing of when the event was saved, and is on a replaced radio's too.
The fix that we built first lost honest events, and was undone.

## What failed
A node knows when it heard of a revocation, and an event's age gives the earliest that it can have been made. We had the first node with the news leave out each event that was surely later, except maydays and their clearings.
That passed the first case. But `ic` also revokes or replaces a radio that it has given up for lost, and that radio may be behind a ridge with its crew. Its "spot fire" was confirmed, shown by the crew, and then dropped above it.
The audit failed that, and had to be loosened to pass. Losing a firefighter's confirmed report is worse than keeping a thief's, so the change and the audit's excuse are both gone.

No node can tell those two histories apart. A cut-off crew gets the same packets whether it has lost the news or never had it, and the units above get the same events from it. Only a person knows who holds the radio.
The change also stopped no thief who restarts the radio, as an event with no age looks like one from before the revocation.

## Cost
None on the air or the disk.

## Test
`revoked_events::what_an_emptied_crew_takes_from_a_revoked_radio_is_marked_once_the_news_is_back`, in place of an expected failure that wanted the event dropped.
`what_a_radio_saves_behind_a_ridge_arrives_though_it_was_given_up_for_lost_meanwhile` failed with the change that was undone.
