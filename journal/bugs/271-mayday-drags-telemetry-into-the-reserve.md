Status: fixed

# 271: On a unit's full disk, one mayday spent the reserve on refused telemetry

## Found by
A model testing from outside, on real processes. `5f514d1` has it too.

## How it showed
A crew's disk was full, and a radio sent it 4,600 reports with long texts. After one mayday the reserve was gone, the mayday was unsaved, and every evacuation got 507.

## Cause
A critical event is saved with its track, and the log must cover what the track counts. So the batch took all of that track's waiting history, which was bounded only in entries.

## Fix
More than about 1 KiB of such history goes on waiting, and the batch has one range in its place (`disk/priority.rs`). The whole events follow once there is room.

## What failed
At first that range had the worst readings of the radio's whole start, as a model testing from outside found. It now has those of the waiting events.

Replacing the waiting events by the range was ruled out on paper. A disk that was full for a moment would then lose them.

## Cost
A reader may get a range and later its whole events, as after an outage. Several such ranges may start at the same event.

## Test
`slow_disks::a_mayday_takes_no_backlog_of_telemetry_into_the_reserve` and `slow_disks::a_range_that_stands_in_for_a_backlog_has_only_its_own_worst`.
