Status: fixed

# 2625: A newcomer to a retired crew has a false summary of it

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620487. [This scenario](../../scenarios/once-failed/tree-2620487.toml) is what is left of it after shrinking.

## How it showed
A radio moved to a crew 0.2 s before that was retired, and most nodes later restarted at once. At the check, the radio's summary of that crew had a medic that the checker did not expect, and its roster digest differed between two reads.

## Cause
A radio has its crew's summary from that crew's relay, which had been retired and switched off. No other unit gave it, so the radio showed its last copy for good. The restarts played no part.

## Fix
The nearest unit above gives the summary of a retired unit that is out of reach, as it does for one that a radio goes round. It is dated by that unit's last word, so any that differs is taken.

## What failed
At first a radio asked for that summary in its advert. A crew refuses such an advert from a device, so the radio was never served. It needs no asking, as it is one of the units above it.

## Cost
Such a radio gets one more summary in each period.

## Test
`units::retirements::a_radio_that_is_left_in_a_retired_unit_has_its_true_summary` failed without the fix.
