Status: fixed

# 2300: A radio confirmed orders that its inbox could not show

## Found by
The swarm, in seed 440004 with `--season deputy move_unit retire add_unit`. The last release has it too.

## How it showed
A radio's disk took writes and failed every read. The radio confirmed four notices, and refused each read of its inbox with `storage`. It was then retired and switched off, so no one ever saw them.

## Cause
The inbox was read from the disk alone. Most seeds hid that, as the entries appear once the disk answers again, and the checker then dates them from the last good read.

## Fix
The entries of the commands that a radio still holds stay in memory too, and so does the place at which its last start stopped (`disk/inbox.rs`). A reader that is up to date never needs the disk.
One that begins among older entries gets the later ones all the same, with the doubt `entries_unread`. A cursor from two or more starts ago is still refused while the disk can't say where it points.

## What failed
We first suspected the retirement, as the seed was drawn for those. To hold the receipt back until the entry had been read back was weighed, and not built: the holder would still not get the evacuation.

## Cost
A second copy in memory of the text of each order that the radio holds, and a third for one that is cancelled.

## Test
`roll_calls::unreadable` has two. The second failed with no entries in memory. The simulated disk gives some rows before a scan fails, so the first guards only that a read keeps those. The seed is right with the fix.
