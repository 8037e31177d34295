Status: open

# 3926: An order can reach a revoked radio through a repeater that has just returned

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
With `--shape 2x1x1x4`, on links:

1. Cut the repeater off from the posts, and a radio off from everyone. Revoke the radio.
2. Wait 75 s, and order an evacuation of `ic`.
3. Let the radio hear the repeater. 20 s later, give the repeater its uplink.

In 2 of 3 runs the radio had the order, and was then told that it is revoked. In the one that was read closely, that took about a second, and the roll call listed it under `released` with `had_order`.
With a repeater that restarted beside the radio, it was 1 of 3 on an empty disk and 0 of 3 on an old one. On nets each case was run once, and held.

## Cause
Not traced. It fits with the race of [2370](2370-orders-outrun-a-revocation.md): orders stop naming a revoked radio once the crews have been in reach for a minute, whether or not each repeater has.

## Fix
None.

## Test
None.
