Status: fixed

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
By reading, a device holds the revocations of its own division alone. So the crew served the revoked radio of the other division, and that one served the other two, as it had heard of no revocation. With only a revoked crew-mate in range, a test gives it nothing.

## Fix
A device takes for a mate only a radio that is on the roster which it holds. So a radio that joins from another division while no relay is in range has no part in the huddle.

## Test
`crew_mates`: `a_radio_that_another_division_has_revoked_gets_nothing`. `a_radio_that_is_known_to_be_revoked_gets_nothing_and_gives_nothing` now waits until no order names the radio.
