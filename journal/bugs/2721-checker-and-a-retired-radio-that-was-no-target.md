Status: fixed

# 2721: The checker wanted a cancellation to await a retired radio that was never a target

## Found by
The [swarm](../swarm-with-every-option.md), with seeds 2622046 and 2622209.

## How it showed
An issuer on an empty disk, which could hear no one who knew better, gave an evacuation and cancelled it. Its `stale` roll call named radios by the founding roster, and later dropped some.

In 2622046 they had saved their retirement and gone home 29 s before the issue. In 2622209 one had been retired, and had moved to another team 13 s before the issue.

## Cause
The checker was at fault. None of those radios was ever bound by the order, or can have had it. For a standing order the checker lets such a name drop out, if only `stale` reads had it. For a cancelled one it did not.

## Fix
A name may drop out of a cancelled order's roll call if all three hold: only `stale` reads had it, the radio was retired before the issue, and it can't have taken the order.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`scenarios/once-failed/tree-2622046.toml` and `tree-2622209.toml`, which are those seeds after shrinking. Both failed before.
