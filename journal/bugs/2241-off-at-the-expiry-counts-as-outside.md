Status: fixed

# 2241: A radio that was off when an area's order expired counted as outside

## Found by
A model that tested real processes from outside.

## How it showed
It said that it was outside, and was switched off. Long after the expiry it started out of range, got a fix, and linked. It turned from `pending` to `outside` for good.

## Cause
It gave its last word when it learned of the expiry, whenever that had been.

## Fix
It gives that word only if this start's first fix is from before the earliest time at which the order can have expired.

## Cost
If no one can date the order, those outside stay `pending` after its expiry.

## Test
`audiences::fixes::a_radio_that_was_off_at_the_expiry_never_says_that_it_stayed_outside` failed without the fix.
