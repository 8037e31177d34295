Status: fixed

# 224: An upgrade from 0.2.0 by way of `5f514d1` moves a radio that joined in between

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A reassignment of a crew under 0.2.0 still stood. Under `5f514d1` a radio joined that crew, and stayed. After the next upgrade it was moved, with a `repeat`.

## Cause
The fix of 204 takes a card with no mark of its last move for one of 0.2.0, and `5f514d1` left no such mark either.

## Fix
Only a card with no `tag` counts as one that 0.2.0 left where it is. Every move since has a tag. So that this stays true, a write of capabilities no longer tags a card whose crew it leaves alone.

Builds in between did tag such a card, and a model testing this fix found that its device then never got the order, and was `left`. So a tagged card also counts if the issuer has listed it,
and its version shows no move of its holder's. That has no test of its own, and was checked with the finder's script on real processes.

## What failed
Going by the version alone was rejected on paper. A reassignment under `5f514d1` gives the same small numbers as a move under 0.2.0.

## Cost
None in traffic or formats.

## Test
`upgrade::a_radio_that_joined_a_reassigned_crew_between_two_upgrades_stays_there`, on real processes and folders that `scripts/record_second_upgrade.py` recorded from both builds in turn.
