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

## What failed
Keeping every stay, as cards would grow with the season. So a card has eight, and the promises say what that loses.

## Cost
Up to eight stays on a card. Not measured on the air.

## Test
`roll_calls::a_stay_that_the_issuer_never_knew_of_is_named_whatever_the_device_does_next`, and `last_word_roll_calls::a_replacement_confirms_the_cancellation_of_an_order_that_has_since_expired`.

`roll_calls::open_a_stay_is_named_after_any_number_of_unheard_moves` shows what is left: a stay that the card has dropped is named nowhere.
