Status: fixed

# 2724: A team's warning went to a crew that had long left

## Found by
A model that tested real processes at `b305e18f`.

## How it showed
A crew was moved to another division. Forty seconds later a radio warned the old team while its relay was restarting. The moved crew showed the warning, and the receipt awaited it, in 3 of 3 runs.

## Cause
A restart loses the times of departures, and only the team's relay judged by them.

## Fix
A message names the departures that its sender knew, and follows every other. See [Messages that follow a moved crew](../messages-follow-departures.md).

## What failed
The first fix named the crews that the sender knew to have left. A crew that came back and left again, all unknown to the sender, was then missed if the team had no time for that either. A name must be of one departure, and not of the crew.

## Test
`messages::moved_crews::it_spares_a_crew_that_its_sender_knew_to_be_gone` failed before the first fix, and `it_follows_a_crew_that_was_back_unknown_to_its_sender` before the second.
