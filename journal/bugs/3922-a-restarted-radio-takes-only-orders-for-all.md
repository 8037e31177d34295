Status: fixed

# 3922: With no relay, a radio that has just started shows only the evacuations of `ic`

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
With `--shape 2x1x1x4 --nets crew`:

1. Switch `d1-s1-c1-u3` off.
2. Order evacuations of `ic`, `d1`, `d1-s1` and `d1-s1-c1`. Its mates have them all.
3. Let the whole crew stray, and switch the radio on.

After 120 s its inbox had only the orders whose target was `ic`. That was so in 2 of 2 runs, on a kept disk and on an empty one. The emptied radio's `GET /v1/commands` listed the others as standing.
A change of battery is thus enough to miss a division's evacuation. In a third run, an emptied radio showed a cancelled evacuation of `ic` from a stale mate, and not the standing one of its division.

## Cause
Until a neighbour has said which crew it is in, a radio shows only what binds it anywhere. In a huddle no neighbour will say.

## Fix
For an evacuation that a mate in a huddle has given, the radio goes by the crew that its own disk has.

## Test
`crew_mates`: `a_radio_that_starts_after_the_order_takes_an_evacuation_of_any_unit_above_it`.
