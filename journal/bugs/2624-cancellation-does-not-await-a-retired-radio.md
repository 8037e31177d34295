Status: fixed

# 2624: A deputy's cancellation does not await a radio that `ic` has retired

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620358. [This scenario](2624-2620358.toml) is what is left of it after shrinking.

## How it showed
The deputy added a division, evacuated an area, was cut off, and cancelled the order. `ic` retired that division meanwhile. As the partition ended, the deputy did not have one of its radios as pending the cancellation, which that radio can't have confirmed.

## Cause
A released radio's word that it was outside counted for a cancelled order too. [2386](2386-revoked-radio-passes-for-outside.md) had only stopped a post from making that word final
if it knew of the cancellation. A radio that lacks the cancellation can still go in and be shown the order.

## Fix
Once an order is cancelled, only a radio that has saved that is `outside`. A retired or revoked one that has not is `released`, without `had_cancellation`.

## Cost
`cancel --wait` now exits 3 for an order to an area if an outsider has gone home since it was given, as it does for any other target that has.

## Test
`roll_calls::retirees::a_cut_off_deputys_cancellation_names_the_outsiders_that_ic_has_retired` plays the scenario under 64 seeds. It was an expected failure before the fix.
