Status: fixed

# 2031: A single lookout's warning was received, and reached no radio

## Found by
A model testing from outside, on real processes: the outside case `week/single_lookouts_warning_reaches_no_radio`.

## How it showed
A lookout and a dozer worked directly for a division, which rosters give as their crew. The lookout warned that crew. The wait exited 0, and the dozer had nothing.

## Cause
The name meant the division, and a message to a division goes to no device.

## Fix
A device's message to the unit that hosts its crew is addressed to that crew. It still goes up, so the division and the posts show it. The advice in a refusal no longer names hosted units.

## What failed
To address the hosted team would also reach the direct crews. In an incident without divisions, every word to command would then go to every radio.

## Cost
A single resource has no way to write to its unit that the others there do not see, and its wait covers them.

## Test
`single_resources::a_lookouts_warning_to_its_division_reaches_those_who_work_directly_for_that`, on real processes, failed without the fix.
