Status: fixed

# 6204: The leader of two units could count and account in only one

## Found by
Testers, which are models, on real processes at `32c7234d`.

## How it showed
On an order from above both, an account in the second was `forbidden`, and the roll call had only the first.

## Cause
The relay was chosen by the order's issuer, or else was the first.

## Fix
An account goes by its names. A roll call is read from each relay that may have a part of it, and the radio joins those. News from one ends a held read. One account still goes to one relay, so it can't name people of both.

## Test
The two tests of that name in `orders/leaders/relays.rs`.
