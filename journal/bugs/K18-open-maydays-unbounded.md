Status: open

# K18: Memory grows with one device's open maydays

## Found by
It is the journal's own.

## How it showed
One device raised 2,000 maydays, and `ic` held all 2,000 in memory.

## Cause
A node keeps an entry in memory for each open mayday. Only the texts go to the disk, beyond the newest 64.

## Fix
None yet. A device's older maydays could be a set of numbers in memory, with the rest on the disk, as cleared ones are. Lists and comparisons would
then have to read the disk.

## What failed
A limit on open maydays was rejected, as it would drop an honest device's. Nothing was built.

## Cost
None, as nothing has changed.

## Test
`open_bounds::open_one_device_s_maydays_do_not_all_stay_in_memory` is expected to fail. It also requires that every mayday is listed.
