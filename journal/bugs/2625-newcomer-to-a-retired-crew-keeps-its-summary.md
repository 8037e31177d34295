Status: open

# 2625: A newcomer to a retired crew has a false summary of it

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620487. [This scenario](2625-2620487.toml) is what is left of it after shrinking.

## How it showed
A radio moved to a crew 0.2 s before that was retired, and most nodes later restarted at once. At the check, the radio's summary of that crew had a medic that the checker did not expect, and its roster digest differed between two reads.

## Cause
Not traced.

## Fix
None has been tried.

## Test
`open_2625_a_newcomer_to_a_retired_crew_has_its_true_summary_after_a_restart`, which is expected to fail.
