Status: fixed

# 719: `ic` was still catching up 60 s after a restart

## Found by
A review's scenario: `ic` is off for 20 s, while 30 teams each give five orders a minute and readings fill their division's uplink.

## How it showed
`ic` refused every read of its picture for 100 s after its start, with every unit in reach. That breaks promise 13.

## Cause
A lower unit's order goes to the units above it as a copy, in the class `Archive`, which gets a quarter of what readings do. The comparison found those copies missing, and waited for them to cross.
It meant to queue them with the roster. But a record that was queued already kept its class, and so did receipts that added no name. The fence before the division's word then waited for the next copies, in the same class.

## Fix
Whatever a comparison or a word waits for leaves `Archive`, with its pieces (`Outbox::promote`).

| 64 devices at 9.6 kbps, seeds 1 to 3 | seconds until `ic` has the picture |
| --- | --- |
| before | 80, 36 and 48 |
| after | 26, 21 and 24 |

## What failed
[An earlier try](../slack.md) of the same change gained nothing on the scenario that it was timed with, and was dropped.

## Cost
Readings get a quarter of the link while those copies cross. The word that says who has caught up after an outage promotes nothing, as the picture of those who are back must come first.

## Test
`catching_up::bad_days::a_restarted_post_does_not_wait_for_copies_in_the_slowest_class` plays the table's first seed.
