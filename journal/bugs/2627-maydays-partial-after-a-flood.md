Status: open

# 2627: Lists of maydays are partial long after a flood on slow links

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621452. [This scenario](2627-2621452.toml) is what is left of it after shrinking.

## How it showed
On links of 9.6 kbps with 200 moves an hour, one radio sent 500 critical events of 200 B, and a division swapped disks. At the check, 1,835 s into the run, lists of maydays in both divisions and on both posts were `partial`.

## Cause
Not traced.

## Fix
None has been tried.

## Test
None. Eight other seeds of the scenario, each given 12 s to run, did not show it, so any change of timing could make an expected failure pass.
