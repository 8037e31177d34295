Status: open

# 2624: A deputy's cancellation does not await a radio that `ic` has retired

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620358. [This scenario](2624-2620358.toml) is what is left of it after shrinking.

## How it showed
The deputy added a division, evacuated an area, was cut off, and cancelled the order. `ic` retired that division meanwhile. As the partition ended, the deputy did not have one of its radios as pending the cancellation, which that radio can't have confirmed.

## Cause
The node is at fault, though we have not found where. All four radios had been switched off before the posts met. They then went from `pending` to `outside`, and the roll call was whole. [2386](2386-revoked-radio-passes-for-outside.md) was the like for a revoked radio.

## Fix
None has been tried.

## Test
`open_2624_a_cut_off_deputys_cancellation_awaits_the_radios_that_it_added`, which is expected to fail.
