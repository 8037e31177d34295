Status: fixed

# 6300: An answer that had waited undid what was said later

## Found by
Models testing from outside, with scripted handsets and in Chromium. The phone's race, 5002, was read in 3018's file.

## How it showed
1. A SAFE that waited in the gateway was placed where its holder was later, inside the fire, and `--wait safe` exited with 0.
2. A SAFE that was held up on Wi-Fi overruled a later `unable`.
3. A waiting ACCEPT ended a later `safe`. Said twice, it failed to end an earlier one.
4. A phone refused its own later answer once the reply to its earlier one was lost. A refused reason showed nothing.
5. A phone read the radio's answer and then wrote, so it overruled one that came between (5002).
6. `safe` on a replaced route was taken with no word, and counted for nothing.
7. A paused gateway took an old `on shift` for new (5010).

## Cause
The node took every answer as new. Each client guessed for itself, by reads before its write, and each guess had holes.

## Fix
[One conditional write](../conditional-answers.md), in `writer/conditions`. The verb, the phone and the gateway say when and where an answer was given and what they had seen, and their own rules are gone. A tester found that the first version let a waiting `safe` outlast a later `unable` to another evacuation.

The gateway dates a chat by the handset's clock. A change of shift that came over 2 s late is refused unless the node's own is older.

## Test
`safety::conditions` in the roll calls' suite, `interop/test_tak_overtaken.py`, `overtaken.test.js` and `crates/cli/tests/safety.rs`.

## Cost
The verb and the gateway read the status before each answer. An `unable` that a restart has made impossible to put in order is now taken, where the gateway refused some. No frame changes.
