Status: partly fixed

# What a disk with no room at all has shown is missing from a backup, and a cursor repeats it

## Found by
The journal's own K13, then shown on real processes.

## How it showed
A crew whose disk refused every write listed a mayday. It was paused, given room, copied and restored. The copy lacked the mayday until the device sent it again, and a reader's cursor then gave it twice.

## Cause
No write was possible between the showing and the copy. The event's place in the log was in memory alone, so the next start couldn't tell which events a cursor had passed.

## Fix
A cursor now stops at the end of what is saved, and names the events that it has passed beyond that, as runs of each track's numbers (`views/given.rs`). A read skips those, in whatever order and start they
come again, and drops each from the cursor once it has a saved place.

A cursor names 256 runs at most, which is that many devices. Past that it is a place again, and after a restart the page says `rewound` and repeats events with their old ids.

## What failed
- For the backup no fix is possible. The disk is the same, byte for byte, whether or not the mayday came. A node that can write nothing either hides the mayday or shows it unsaved, and hiding is worse.
  Promise 13 covers only a disk that had room, and the restored node gets the mayday again from its device.
- Naming all of the 2,048 events that may wait would take 40 kB, and a request's head is 16 KiB at most.

## Cost
About 20 bytes of cursor for each device with unsaved events, and none on a sound disk.

## Test
`slow_disks::a_cursor_repeats_and_skips_no_event_that_was_shown_unsaved_before_a_restart`. Expected to fail: `slow_disks::open_a_copy_of_a_disk_that_takes_no_write_has_what_its_node_has_shown`.
