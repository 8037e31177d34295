Status: limit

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

## The limit, and its proof
A copy of a disk that takes no write lacks what its node has shown meanwhile.

Take two histories in which a disk refuses every write from some moment on. In one a mayday then comes, and in the other it does not. No byte has changed in either, so the two disks are the same, and so are their copies. A node that starts on the copy
must not invent a mayday in the second history, so it can't have it in the first. The node could only have hidden the mayday, which is worse. Promise 13 covers only a disk that had room.

What the product says is true throughout. While it shows something unsaved, its status has `cannot_save`. A node that starts on the copy marks its list as `stale` until it has caught up. The device, whose own disk has the mayday, sends it again under the same id.

The cursor's 256 runs are a chosen bound and not a proved one. Past them nothing is skipped, the page says `rewound`, and a reader can tell each repeat by its id.

## What failed
- Naming all of the 2,048 events that may wait would take 40 kB, and a request's head is 16 KiB at most.

## Cost
About 20 bytes of cursor for each device with unsaved events, and none on a sound disk.

## Test
`slow_disks::a_cursor_repeats_and_skips_no_event_that_was_shown_unsaved_before_a_restart`. The limits are required by `a_disk_that_takes_no_write_says_so_and_its_copy_gets_what_was_shown_again_under_the_same_id`
and `a_cursor_that_can_not_name_all_the_unsaved_events_says_when_it_repeats_them`, in the same suite.
