Status: open

# 3921: Crew-mates give later evacuations and maydays to a revoked radio

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
With `--shape 2x1x2x3 --nets crew`:

1. Cut `d1-s1-c1-u1` off, and revoke it. Its mates stay on their relay.
2. Wait 85 s, and order an evacuation of `ic`.
3. Let the whole crew stray, with the revoked radio in earshot. A mate calls mayday.

In 2 of 2 runs the revoked radio had the order within 31 s, and listed the mayday. So did revoked radios of another crew and of another division. They got neither when the order came within 25 s of the revocation.

## Cause
Not traced. It fits with devices never being told of another's revocation. They know only the radios that an order names as shut out, and orders stop naming one after a minute.

## Fix
None.

## Test
None.
