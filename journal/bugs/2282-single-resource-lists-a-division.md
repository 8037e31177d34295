Status: fixed

# 2282: A single resource had its whole division under **Where my crew is**

## Found by
A model testing from outside, in Chromium, with the case `single_resources_crew_is_the_whole_division`.

## How it showed
A radio that worked directly for a division listed every device of that division, each as *No position known*. No release had this.

## Cause
The list had been made to include crew-mates who have no position, from `/v1/roster`. For such a radio that is the roster of the whole unit.

## Fix
The list has only the members whose `crew` is the roster's own unit.

## Cost
None.

## Test
In the console's `chains.test.js`, "a single resource's crew is those who work directly for the same unit" failed without the fix.
