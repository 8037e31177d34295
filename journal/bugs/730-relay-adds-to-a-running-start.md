Status: fixed

# 730: A relay can add an event to the start that a device is running

## Found by
`Node::check()`, the first time that it ran in the whole-node tests. It failed on two of the 12 seeds of `nothing_that_a_captured_relay_says_brings_a_node_down`.

## How it showed
A device that had saved 3 events held 3,047 as its own. In a test written for it, a captured crew sent a device "its" first critical event before it had any. The device's true first event was then listed twice on the device.
It still reached `ic`, through the next crew.

## Cause
A device takes back its own events from its neighbours, in case its disk has lost them. Tracks and backfill for the *running* start were refused, as that start can have lost nothing. Critical events were not.
The code that counts a lost start's last critical event then counted the false one, and the device's own numbering jumped.

## Fix
`keep_critical` refuses a new event of the running start from any neighbour, and counts it in `items_unauthorised`. Maydays are kept through the same function.

A relay can still invent events for a device's earlier starts, and tell other nodes what it likes: see [K35](K35-captured-relay-speaks-for-others.md). By reading, a false mayday for the running start would still be listed as open on the device; that was not tried.

## What failed
Nothing was tried first.

## Cost
One comparison for each new critical event. Nothing on the air or the disk.

## Test
`a_crew_cannot_add_an_event_to_the_start_that_a_device_is_running` failed before the fix. The simulator now checks the invariant `SavedFirst` in every run.

## The rest
The false mayday was then tried, and was worse than had been read. It took the id of the device's next call, so the device listed the lie in place of its holder's true mayday.
`receive_mayday` now refuses one of the running start that is neither open nor cleared. `nor_can_it_open_a_mayday_there_which_would_take_the_place_of_the_next_true_one` failed without that.
