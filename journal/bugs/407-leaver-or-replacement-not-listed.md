Status: fixed

# A leaver was missing from `left`, and a replacement stayed pending for a cancellation

## Found by
The journal's own K6, and a model testing from outside, in a random history.

## How it showed
Unknown to `ic`, a radio was in a crew when that was evacuated, and moved twice: no list named it. And a radio whose cancelled order had passed its expiry moved to another team and was replaced: the new one was pending for good.

## Cause
A card told only of the last crew. A new radio was listed only for commands that had not expired, while the roll call awaited it for all.

## Fix
A card names the crews that its device has left, and the issuer lists each stay that is new to it. A replacement is listed wherever its predecessor was, as in bug 410.

A card has room for 255 crews. It drops a stay only when that is over a day old, and every unit above that crew has been in reach for a minute, during the stay or since.
A device is told only of its present division's units, so it saves with each move which stays have been heard of. A stay in another division that was not stays on the card until the device is back there.

## What failed
Keeping every stay, as cards would grow with the season. Keeping eight lost the ninth, though the limit of a day already bounds them.

Dropping a stay whenever the device had a path to `ic`. An issuer that was itself cut off for over a day then missed it.

Merging old stays into "somewhere in that division" was rejected on paper, as it would name devices that were never targets.

## Cost
By count, about 10 B on a card for each crew that its device has left within a day. A stay that may not have been heard of keeps its 10 B. Each move saves one more row, in the same batch. A mayday carries its caller's card. Not measured on the air.

## Test
`roll_calls::a_stay_that_the_issuer_never_knew_of_is_named_whatever_the_device_does_next`, `a_stay_is_named_after_any_number_of_unheard_moves` and `a_stay_is_named_however_long_its_device_is_out_of_reach`,
and `last_word_roll_calls::a_replacement_confirms_the_cancellation_of_an_order_that_has_since_expired`.

`a_stay_is_named_however_long_the_issuer_is_out_of_reach` and `a_stay_in_another_division_is_named_however_long_the_issuer_is_out_of_reach` fail with the rule that went by `ic`.
`a_card_drops_the_old_stays_that_were_heard_of_in_any_division_and_start` holds that cards still shrink.
