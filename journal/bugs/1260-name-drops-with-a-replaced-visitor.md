Status: fixed

# 1260: A name dropped from a roll call when its radio was replaced

## Found by
Seed 9180 of the swarm with `--season replace_relay,deputy`. It needs no theft.

## How it showed
A strike team showed a device as `pending`, and 2 s later had it in no list.

## Cause
The device had just moved into a crew that the team had not heard since its start, so the team showed it by its card, and had not yet listed it. `ic` had not heard of the move, and gave it a new radio in its old crew.
A move out of an unheard crew lists the leaver, but a replacement did not.

## Fix
A replacement lists the old radio as a move does.

## What failed
Nothing else was tried.

## Cost
None was measured.

## Test
`roll_calls::visitors::a_name_stays_when_its_radio_is_replaced_out_of_a_crew_that_the_issuer_has_not_heard` failed before the fix.
