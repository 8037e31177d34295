Status: fixed

# 2041: A modem that differs steadily from its settings is taken for a jittery one

## Found by
A model that tested from outside, with the case `nets/quick_modem_idles_the_net`.

## How it showed
On modems with 4 bytes of framing and a delay of 10 ms, the channel was two thirds idle, and movers took up to 114 s.

## Cause
A caller averaged how far each turn was from its expected time, and left three times that between turns. But stations time their turns from the call, so a steady error moves them all alike and needs no gap.
The simulator told nodes their true timing, and could not show it.

## Fix
`crates/turns/src/lag.rs` learns the offset from the first turn of each round, as a fixed part and a part for each frame of the burst. The expected turns and the round's end move by that.
The gap covers only the difference between one turn and the next. Scenarios have `framing_bytes`, `told_delay_ms` and `told_kbps`, and the swarm draws the first two.

| true modem | share of an exact one's bytes, before | the test now requires |
| --- | ---: | ---: |
| 4 B, 10 ms | 0.61 | 0.95 |
| 28 B, 2 ms | 0.64 | 0.95 |
| 28 B, 60 ms | 0.60 | 0.85 |

The outside case is now right. Its slowest mover took 48 s, the gap was 37 ms, and the channel was 53% busy.

## What failed
I expected slow modems to make a caller talk over its own door, and wrote a test for that. It passed before the fix, so it was dropped.
Shortening turns to the true framing was only weighed. It needs the call to carry that figure, and gains speed alone.

## Cost
A few words of memory. A turn on a quick modem still has the length that the settings give it.

## Test
`modems_that_differ_steadily_from_their_settings_cost_little_more_air_than_they_take`, in `crates/turns`, which gave the figures above.
