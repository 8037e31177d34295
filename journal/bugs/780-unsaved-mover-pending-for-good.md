Status: fixed

# 780: An issuer said `pending` and `ic` said `left`, for good

## Found by
A model testing from outside saw it once, after a full disk and restarts. We then ran 400 small scenarios of full disks, restarts and reassignments to any crew, and 14 ended with a radio pending.
The swarm had missed it, as it reassigns only within the issuer's unit.

## How it showed
A radio on a full disk obeyed a reassignment out of its issuer's unit, and a restart lost the entry. It was then pending for good. Once it moved again, `ic` had it as `left`, while an issuer in another division still had it as pending.
We don't have the first sighting's record, so this is a cause that fits it, and may not be the one.

## Cause
A roll call awaits a radio whose card says that it has obeyed the order. The order comes again only within its issuer's unit, so no receipt could follow. A division is not sent a visitor's later cards, so two nodes went by different cards.

## Fix
A radio that showed the order unsaved, and is outside the issuer's unit, has `left` and is under `shown_unsaved`. That rests on the receipts, which all nodes share. It is `applied` as soon as it confirms.

A restart may lose the word that the order was shown, but not the card that went with it. The card proves as much, so the issuer or a post records it once the radio has been in contact for 30 s with no receipt.
To do that at once would show every mover whose card overtakes its receipt as `left` for a moment.

## What failed
Letting the order follow the radio out of the issuer's unit was ruled out on paper. No node there holds that issuer's stream, so the order could not be put in its place.

## Cost
None.

## Test
`reassignments::unsaved::a_reassignment_out_of_its_issuer_s_unit_ends_alike_everywhere_if_a_restart_loses_its_entry` gave `pending` at the issuer and `left` at `ic` without the fix.
`a_mover_whose_card_alone_has_survived_does_not_stay_pending` failed without the second part.
