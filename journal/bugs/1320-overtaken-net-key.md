Status: fixed

# 1320: A station acknowledges the net key, and does not keep it

## Found by
A count of the cards that each station was sent in a full division's start. One device had 3,185 by letter, where its nine crew-mates had 15 between them.

## How it showed
The station could read no broadcast until the key was next given, which is after five minutes. It got each order late, by letter. In the same run two devices of one crew had old summaries at the end,
and `ic` gave no roll call for 271 s.

## Cause
The key was taken only from the latest frame of a session, lest an old key replace a new one. But a frame that had been overtaken was still acknowledged, and the head then took the key for given.
That needed jitter until a key's letter began to go twice, as its second copy follows the burst's other letters.

## Fix
A key is taken unless a later frame has given one.

## Test
`a_key_whose_letter_was_overtaken_still_reads_broadcasts`, in `crates/link/tests/link/broadcasts.rs`.
