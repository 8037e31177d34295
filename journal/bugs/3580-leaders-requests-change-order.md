Status: fixed

# 3580: A leader's waiting requests are given in any order

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. Name a leader of `d1`, and cut that radio off.
2. On it, give four evacuations a second apart. Each fails with `outcome_unknown`, and keeps trying.
3. Heal the cut.

The relay gave them in the order 1, 4, 2, 3, and a target's inbox had them so, each as `applied`. So the newest entry is not the leader's last word. Waiting evacuations changed order in 4 of 4 runs.

Accounts have the same fault, and there it takes someone off the list of those who are not safe:

| On the leader's radio | Result |
| --- | --- |
| `account X` while cut off, then `account X --remove` just after the heal | Both are `given`, and X stays accounted for, in 1 of 20 pairs. It did not show in 12 pairs that both waited |
| `--remove`, `account` and `--remove` again, all while cut off | The third joins the first, and X ends accounted for. It was run once |

## Cause
Each request was sent and retried by itself, and lost frames put them out of order. A repeat joined any equal request that was under way.

## Fix
A write stays on the radio until the one before it to that relay is over. Accounts have a queue of their own. A repeat with no key joins only the last in its queue. [The journal](../false-safe.md) has the options and the limits.

## Test
`orders leaders::turns`. Both failed before the fix.
