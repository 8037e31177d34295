Status: fixed

# 225: A radio whose disk stalls or refuses writes hides an evacuation from its phone

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The radio's disk was stalled, and `ic` ordered an evacuation. The inbox and the tallies, which are all that the page reads, were empty and not stale, and the status had no warning. That was seen through the API in 3 runs of 3.
`5f514d1` is wrong too, so the fix of 206 was incomplete.

## Cause
The order was listed from memory, but its inbox entry waited for the disk.

## Fix
Once the disk has refused an entry or has stalled, the entry is shown from memory, and later ones enter at once, by the same rules (`disk/lines.rs`). Every batch carries them until one is saved.
Only then does a receipt go out, so the roll call still means that the radio has the order on its disk. At first a move waited too, which was bug [261](261-unsaved-mover-misses-evacuation.md).

A restart without those entries is a start on an old disk: what still stands comes as a repeat, and the reader's page says `rewound`. The status has `cannot_save`, which the console and the command line show.

The checker now lets an entry vanish at a restart only if the disk was full from before it was shown until the process ended, or its copy was made. It
also awaits a move until the disk has had room for 3 s. Without those last two rules it called swarm seeds 300162, 300307, 300357 and 300385 wrong.

## What failed
These were judged on paper.

- Adding the standing orders to the tallies alone. The stream, the command line and the TAK gateway read the inbox, and the rules of order and age would be passed by.
- Letting the move wait in the same way and nothing else. No later entry is drafted until a move is saved, so an evacuation would have stayed behind a reassignment.

## Cost
In one run each on real processes, the evacuation was in the inbox after 5.0 s on a stalled disk, and after 0.5 s on a full one, as on a sound one. At most about 4,096 entries wait in memory, and later ones wait for the disk.

## Test
`slow_disks::orders::a_radio_whose_disk_fails_shows_its_orders_and_confirms_them_once_they_are_saved`, `an_order_that_was_shown_unsaved_comes_as_a_repeat_after_a_restart` and
`a_reassignment_that_was_shown_unsaved_moves_the_device_though_it_has_expired_since`.
