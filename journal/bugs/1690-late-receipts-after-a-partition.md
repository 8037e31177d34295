Status: open

# 1690: Receipts come half a minute after a large partition heals

## Found by
[The run of 40,000 devices across machines](../hosts.md), by reading its roll calls.

## How it showed
A quarter of the machines were cut off while `ic` was dead. After the heal, their devices had the six orders that they had missed in 3.5 s at p99.
The deputy listed nearly all of them as pending for 26 to 54 s. A new order, 13 s after the heal, was confirmed by the same devices in 1.7 s.

## Cause
It was not traced. The guess is that old receipts wait for a comparison, on uplinks that are full of held critical events.

## Fix
None.

## Test
None, as no run that is small enough shows it. We cut a division off for two minutes while the deputy gave six evacuations. It had 20 to 100 devices in 2 to 40 teams, and held 0 to 3,000 critical events.
In nine of the eleven runs `ic` was dead meanwhile, and in four each team was cut off too. The deputy always had every receipt within 4 s of the heal.

So held critical events alone don't cause it. Those runs had no telemetry, no emptied node and only one division that returned.
