Status: partly fixed

# 820: A radio that joins a crew waits for the words of a cancelled order

## Found by
The pinned scenario `scenarios/once-failed/7604.toml`, which was late after the fix of [703](703-wiped-radio-confirms-unshown-cancellation.md).

## How it showed
A notice to a crew was cancelled at 102 s. A radio from another team restarted at 149 s, and later joined that crew. The issuer listed it at 203 s, and still had it as pending the cancellation at the check, at 252 s.

## Cause
The radio had started since the issue, so it had to show the cancellation before confirming it, which takes the order's words. A cancellation goes without them to a radio that is in the target, as that is taken to have had the order.
This one had come after the end. It got the words at 250 s, from the comparison of ended bodies. Our first guess, that the radio had left the target, was wrong.

## Fix
When a unit learns that a radio on one of its own links is listed for a cancelled order, it sends the words, if that radio moved after the cancellation, is in the target, and has neither applied the order nor confirmed its end
(`send_words_to_newcomers` in `sync/merge.rs`). They go in the roster's class, behind orders, maydays and urgent receipts. The radio now shows the cancellation at 212 s.

Two cases still wait for the comparison, by reading: a list that reaches the crew before the radio does, and an order to a team or a higher unit, whose list a crew is not sent for radios that are in the target.

## What failed
- In the class of the ancestors' copies, the words came at 249 s, and the scenario was still late.
- Sending the words with every cancellation to a newcomer would cover both other cases. It was not tried, as it puts bytes ahead of the orders that stand for the new crew.

## Cost
By count, one body with its cancellation, about 200 B, on the radio's own link for each such order. Of 246 pinned scenarios that were run with and without the fix, 223 gave the same report, and the other 23 keep every promise.

## Test
`scenarios/once-failed/7604.toml` broke `converged` without the fix, and holds with it. There is no test of its own.
