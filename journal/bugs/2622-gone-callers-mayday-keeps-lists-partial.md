Status: fixed

# 2622: A gone caller's mayday keeps lists stale or partial for good

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621406. [This scenario](../../scenarios/once-failed/tree-2621406.toml) is what is left of it after shrinking.

## How it showed
A radio raised a mayday as its crew was moved to another division, while both divisions were dead. The crew was then retired as gone. At the check the old division's list of maydays was `stale`, and the lists above and below it were `partial`. Seeds 2620208 and 2620383 have the same three steps and the same symptom, and so has one seed of [2313](2313-two-untraced-seeds.md).

## Cause
It is that of 2313's list. The crew went home without ever saving its move, so its old division could never rule out that the caller was still there.

## Fix
The same change, `96c7e88b`: a caller who has gone home counts only where the tree puts its crew.

## What failed
We filed this as a bug of its own while its fix was being written. Its expected failure then passed, which turned CI red.

## Cost
None.

## Test
`scenarios_that_once_failed_show_no_fault` plays the scenario. It breaks `caught_up` on the commit before the fix, and the symptom showed on none of 64 seeds after it.
