Status: fixed

# 2052: A retired unit's relay could never be shut out

## Found by
A model testing from outside, on real processes, with the outside case `limits/retired_relay_cannot_be_shut_out`.

## How it showed
A division was retired after its team had moved away, and its relay was stolen. `unit replace --stolen` and `revoke` both refused. The thief read new orders and cancelled the team's evacuation, and no one was warned.

## Cause
A retirement leaves the key good, as what it signed must stay valid. `draft_replacement` took only serving units, and nothing else ends a key.

## Fix
`--stolen` now takes a retired unit. It still makes a new relay, since a retired crew that is on the ground needs one.

That alone would have left a hole, which we found by reading. Teams and crews forget the added units that have gone home from other divisions, and a post's certificate is all that an added unit needs to link.
So a far team would have dropped the news of the theft as history, and let the thief in. The changes of a robbed unit, and its retirement, are now never history (`is_spent`).

## Cost
Every node keeps four or more changes for each stolen retired unit, for the season.

## Test
In `new_relays::any_key`, `a_retired_units_stolen_relay_neither_cancels_nor_reads` and `a_team_that_has_forgotten_a_retired_unit_learns_of_its_theft_and_keeps_that`. Both failed without the fix, at the refusal. The second was not run with only the first half of the fix. The case is right.
