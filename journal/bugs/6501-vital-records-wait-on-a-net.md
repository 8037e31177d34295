Status: open

# 6501: On a net, an evacuation or a mayday waits behind other traffic

## Found by
A model that tested real processes at `32c7234d`, over emulated KISS modems that lost 30%.

## How it showed
| case | result | control |
| --- | --- | --- |
| One evacuation of 900 bytes, for a crew of 20 at 9.6 kbps | 36 to 169 s, and 15 radios late | 500 bytes take 3 s |
| A radio has missed 150 notices, and returns within range of its mates only | 140 to 154 s, with no alert | 2 s with no notices |
| A crew of ten at 9.6 kbps gets an evacuation every 2 s | a crew-mate lacks a mayday after 150 s | 9 s with notices |

## Cause
From reading, in `crates/node/src`. Several functions each decide what goes first on a net.

- `Framing::audience` broadcasts no record of over four frames, so each radio gets it alone, in pieces.
- `Exchange::passing` is off on nets, and a stray has one letter in each escort.
- `fill_burst` adds no records in a round of a roll call, and `own_keys` keeps a shared mayday out of letters.

## Fix
None yet. One function should give a peer's vital records, of any age and length, and every grant should begin with those.

## Test
Three in `open_bugs::vital_first`. Each passed with its control.
