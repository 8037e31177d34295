Status: fixed

# 1190: A team took 18% more memory after twelve hours cut off than after half an hour

## Found by
`twelve_hours_behind_a_ridge_take_no_more_than_half_an_hour`, whose limit is 10%.

## How it showed
The team's peak was 93,987 B with the short outage, and 110,993 B with the long one.

## Cause
Commands and receipts wait for a dead uplink until they are swept. They lay in half-empty B-tree nodes, with room for frame numbers beside each key. At the mend, a large batch for the disk came on top.
We did not bisect for the change that took the sum over the limit.

## Fix
The queue and the batch are [kept in less room](../slack.md#what-a-cut-off-teams-peak-is-made-of). The peaks are now 93,789 and 100,944 B.

## What failed
Sizing the comparison's list at once left the long run's peak as it was, as no such list is held at that moment.

## Test
The same, unchanged.
