Status: open

# 261: A radio that has shown a reassignment unsaved hides its new crew's evacuation

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, with a sound disk, was right.

## How it showed
A radio's disk refused writes, and it showed "join c2". Then `ic` evacuated that crew, and told the old one to hold the line. The radio showed only the order to hold the line.
That lasted until the disk had room, and then it confirmed the old crew's order.

## Cause
Since the fix of [225](225-stalled-radio-hides-evacuation.md), an entry is shown unsaved, but its move waits for the disk. `draft_unsaved_lines` (`writer/inbox.rs`) goes on with the old crew's orders meanwhile.
The API's manual says that the move waits, but the holder follows the screen. Before that fix the inbox stayed empty, and the old crew's order never entered.

## What was tried
No fix has been tried, and nothing suggests that one is impossible.

## Test
`slow_disks::open_a_radio_that_has_shown_a_reassignment_unsaved_shows_its_new_crew_s_evacuation` is expected to fail. It failed so on each of 30 seeds, and passed on each of 10 with a sound disk.
