Status: fixed

# 269: A reader's cursor gets an order as `applied` twice

## Found by
A model testing from outside, on real processes.

## How it showed
Two orders shared one slow sync on a radio, and the first was cancelled during it. The radio showed the second, and stopped before its next sync.
After the restart, a reader that went on from its cursor got the second order again, as `applied`, and no `rewound`.

## Cause
The third fix of [221](221-applied-after-slow-sync.md) left the ended entry out, and moved the later ones up. The disk had them in their old places until the next sync.

## Fix
An entry never changes its place. One that is left out becomes a void line, which cursors count and no reader gets (`disk/lines.rs`). The code that wiped the end of the inbox is gone.

## What failed
Nothing else was built. Holding the later entries back until the next sync was ruled out on paper, as a stalled disk would hide an evacuation again.

## Cost
One short row on the disk for each void entry, by count. Records 3 gain a kind of line.

## Test
`slow_disks::orders::a_cursor_gets_no_order_twice_when_an_earlier_entry_of_its_sync_was_left_out` failed without the fix. The tester's script was not kept, so it was not rerun.
