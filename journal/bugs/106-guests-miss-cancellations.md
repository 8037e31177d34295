Status: fixed

# 106: A cancellation, an expiry, a mayday or a clearing did not follow a guest or a mover

## Found by

A model testing from outside.

## How it showed

New orders reached a guest at once, but an evacuation that its old team had cancelled stood in its inbox for good. So it did for a mover that went through
a second crew of its new team. A guest kept its own cleared mayday, and never listed a team-mate's. A mover that had been off showed an expired order as standing.

## Cause

What a side of a link needs (`Interest`) knew guests only for the bodies of commands that bound them. Cancellations, receipts and maydays looked at members.
A device on a detour within its team was no guest at all. An expiry followed no one.

## Fix

A guest's crew now counts as a place on that side, as a top does. So the side needs that team's commands and maydays, its division's roster, and the summaries above it,
by the same rules as for its own. Receipts and cancellations follow every device that a side serves. A mover on a detour is a guest of the crew that carries it.
An expired header follows a target as a cancellation does. A side that gains a guest's team vouches for nothing new until it has compared again.

Adverts name guests by crew, as runs of ids. The cap of 256 has gone, as the fix of 101 makes a whole reassigned team into guests.

## What failed

- Having each crew hold the receipts of its whole team would need no names in the advert, but would send every receipt to every crew.
- Naming every device on a detour would change the advert, and start a comparison, for each device of a dead crew. One that has never moved has no
  commands from elsewhere, so only its crew is named.
- Sending a mover's new units the header and age of every command that it has had would add to each move. They get the header only once it has expired.

## Cost

Wire 4 changes the advert. A guest from another division brings that division's roster to the crew, team and division that serve it, until a compaction
after it has gone. The bytes were not measured. A guest's own earlier events still come back to it only through its own crew.

## Test

In `guests`: `a_cancellation_follows_a_guest`, `a_cancellation_follows_a_mover_on_a_detour`, `a_guest_lists_its_teams_maydays_and_orders_and_hears_of_its_own_clearing`,
`an_expiry_follows_a_mover_that_was_off` and `hundreds_of_guests_of_one_team_all_get_their_new_teams_order`. All fail without the fix.
