Status: open

# What a disk with no room at all has shown is missing from a backup, and a cursor repeats it

## Found by
The journal's own K13, then shown on real processes.

## How it showed
A crew whose disk refused every write listed a mayday. It was paused, given room, copied and restored. The copy lacked the mayday until the device sent it again, and a reader's cursor then gave it twice.

## Cause
No write was possible between the showing and the copy. The event's place in the log was in memory alone, so the next start can't tell which events a cursor has passed.

## Fix
None. Since bug 201 it takes a disk whose reserve is spent too, or one that has stalled.

## What failed
- For the backup no fix is possible: a node that can write nothing either hides the mayday or shows it unsaved, and hiding is worse.
- A cursor could name the unsaved events that it has passed. Up to 2,048 may wait, at about 12 bytes each, which is too long for a URL on a radio. A bounded
  list would cover the usual few, and was not built. A repeated event has the same `id`.

## Cost
None.

## Test
Expected to fail: `slow_disks::open_a_cursor_repeats_no_event_that_was_shown_unsaved_before_a_restart`.
