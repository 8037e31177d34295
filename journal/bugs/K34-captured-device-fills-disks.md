Status: fixed

# K34: A captured device could fill its ancestors' disks

## Found by
It is the journal's own.

## How it showed
A captured device sent three rounds of 1,024 critical events. The first took 27,540 B on `ic`, and the third 28,672 B.

## Cause
No critical event is dropped, and a node can't tell a captured device from a busy one. Invented starts and invented clearings also took a row each, for good.

## Fix
An honest device now refuses its client at half of what others keep of it, so they can refuse anything beyond that (`replica/limits.rs`).

| of one radio | it refuses past | others keep |
| --- | ---: | ---: |
| critical events and starts together | 50,000 | 100,000 |
| cleared maydays, for a clearing of its own | 10,000 | 20,000 |

The default load makes 15,552 critical events in 180 days. A mayday is taken and listed whatever these counts are, and a unit can always clear it. A new key starts the counts afresh.

Two nodes that are full may have kept different records. They give a fixed digest for that device, so their comparisons agree.

## What failed
A limit of 100,000 clearings was too high. A link looks through its queue of them for each frame, and the test had not ended after seven minutes.

A last limit on maydays was written and taken out, as a radio with none open must never refuse one.

## Cost
A captured device can still take about 115 MB of each ancestor's disk, by arithmetic, with the longest texts. Past 100,000 records a radio's maydays are listed but are not in the log
of events, and its later starts bring no telemetry. An honest one gets there only by 25,000 more maydays and clearings, or 50,000 more starts, after it has begun to refuse events. No format has changed.

## Test
In `event_limits`: `a_captured_device_s_events_starts_and_clearings_stop_filling_the_disks_above_it`, `a_radio_past_its_critical_events_refuses_them_and_still_calls_a_mayday` and
`a_radio_past_its_clearings_leaves_them_to_a_unit`. All fail without the fix.

They replace a test which wanted growth to slow within 3,072 events, far fewer than an honest season's. The first requires it to stop.
