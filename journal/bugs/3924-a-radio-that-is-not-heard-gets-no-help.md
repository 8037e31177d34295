Status: fixed

# 3924: A radio that hears its relay, but is not heard by it, gets no help from its mates

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
That is to be expected where a truck's radio is stronger than a handheld. With `--shape 1x1x2x4 --nets crew`, drop all that a radio sends to relays, and nothing else. Wait 30 s.

| not heard | result |
| --- | --- |
| one radio, whose mates hear both sides | no evacuation in 60 s. Its mayday reached neither `ic` nor a mate in 60 s |
| the whole crew | a mayday was not on a mate's list after 70 s |

Both were so in 2 of 2 runs. A radio that hears less is better served. The roll call truly says `pending`. No promise covers a one-way link.

## Cause
Any frame of a caller's rounds keeps a radio out of a huddle (`Access::listen_for_rounds`), whether or not the caller hears it. It also ends being a stray, so the radio never names a mate.

## Fix
A radio that has no live link, and has knocked eight times in vain, turns to its mates (`turns/src/access/unheard.rs`). An escort tells it when the caller hears it again.
That takes 40 to 56 s from the fault, and up to 90 s for a whole crew that was resting. See [the journal](../gaps-in-reach.md#a-radio-that-is-not-heard).

## Test
`crew_mates`: `unheard`.
