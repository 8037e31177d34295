Status: partly fixed

# A leaver was missing from `left`, and a replacement stayed pending for a cancellation

## Found by
The journal's own K6, and a model testing from outside, in a random history.

## How it showed
Unknown to `ic`, a radio was in a crew when that was evacuated, and moved twice: no list named it. And a radio whose cancelled order had passed its expiry moved to another team and was replaced: the new one was pending for good.

## Cause
A card told only of the last crew. A new radio was listed only for commands that had not expired, while the roll call awaited it for all.

## Fix
A card names the crews that its device has left, and the issuer lists each stay that is new to it. A replacement is listed wherever its predecessor was, as in bug 410.

A card has room for 255 crews. It drops a stay only when that is over a day old and the device has a path to `ic`.

**Still open.** An issuer that is itself cut off for over a day misses a stay that the card has dropped meanwhile. The device can't know which units have yet to hear.

## What failed
Keeping every stay, as cards would grow with the season. Keeping eight lost the ninth, though the limit of a day already bounds them.

Merging old stays into "somewhere in that division" was rejected on paper, as it would name devices that were never targets.

## Cost
By count, about 10 B on a card for each crew that its device has left within a day. A mayday carries its caller's card. Not measured on the air.

## Test
`roll_calls::a_stay_that_the_issuer_never_knew_of_is_named_whatever_the_device_does_next`, `a_stay_is_named_after_any_number_of_unheard_moves` and `a_stay_is_named_however_long_its_device_is_out_of_reach`,
and `last_word_roll_calls::a_replacement_confirms_the_cancellation_of_an_order_that_has_since_expired`.

`roll_calls::open_a_stay_is_named_however_long_the_issuer_is_out_of_reach` shows what is left.
