Status: open

# 1834: A message's receipt lacks a newcomer, and is not stale

## Found by
The [field check](../outside-check-field.md), once, on `f7256277`.

## How it shows
Two devices joined a crew on a net at 276 s and 288 s. That crew came back on an empty disk at 285 s, and was [slow to catch up](1833-nets-lag-after-a-move.md).
At 388 s, after a quiet minute, both lacked a message to their new strike team. Another crew of the team gave its receipt with an empty `pending` and no `stale`.
It named the two at 395 s. So `say --wait` could have exited with 0 over 100 s after they had joined.

## Cause
Not traced. The team's own status had that crew as unheard all the while. A receipt has nothing like a roll call's `partial` or `targets_age_ms`.

## Fix
None yet.

## Test
It came in `python3 -m audit.field --binary target/release/echelon --seed 2 --plans nets-tree`, under the rule "a mate who lacks a message is pending". CI has none.
