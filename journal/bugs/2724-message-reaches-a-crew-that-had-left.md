Status: partly fixed

# 2724: A team's warning went to a crew that had long left

## Found by
A model that tested real processes at `b305e18f`.

## How it showed
A crew was moved to another division. Forty seconds later a radio warned the old team while its relay was restarting. The moved crew showed the warning, and the receipt awaited it, in 3 of 3 runs.

## Cause
A restart loses the times of departures, and only the team's relay judged by them.

## Fix
A message names the crews that its sender knows to have left. The team spares those, unless it has a later time for a departure, as the crew may have been back.

## What failed
Nothing else was tried.

## Cost
By count, 1 B more in each message on the wire, and those crews if there are any. A crew that came back and left again, all unknown to the sender, is missed if the team has no time for that either.

## Test
`messages::moved_crews::it_spares_a_crew_that_its_sender_knew_to_be_gone` failed without the fix.
`open_2724_it_follows_a_crew_that_was_back_unknown_to_its_sender` shows what is left, and is expected to fail.
